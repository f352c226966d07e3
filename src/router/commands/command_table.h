#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/result.h"
#include "runtime/task.h"
#include "security/user.h"

namespace waybill::router {

struct Context;
class Operation;
class OperationStorage;

enum class CommandTrait : std::uint16_t {
  none = 0,
  // The command's value is a collection of its database.
  names_collection = 1U << 0U,
  // The command's value is "<database>.<collection>".
  names_namespace = 1U << 1U,
  admin_only = 1U << 2U,
  writes_documents = 1U << 3U,
  handshake = 1U << 4U,
  // Exists only with enable_test_commands.
  test_only = 1U << 5U,
  // Accepts every readConcern.level. Other commands accept only "local".
  reads_documents = 1U << 6U,
  // Refuses a writeConcern and a txnNumber.
  read_only = 1U << 7U,
};

constexpr CommandTrait operator|(CommandTrait left, CommandTrait right) {
  return static_cast<CommandTrait>(static_cast<unsigned>(left) | static_cast<unsigned>(right));
}

// Appends the reply's fields, except ok, to context.reply.
using CommandHandler = Task<Status> (*)(Context& context);

struct Command {
  std::string_view name;
  CommandHandler handler;
  security::Privilege privilege;
  CommandTrait traits = CommandTrait::none;
  // Only for the most frequent commands: does the same as `handler` without a coroutine.
  Operation& (*create_operation)(Context& context, OperationStorage& storage) = nullptr;

  bool has_trait(CommandTrait trait) const { return (traits | trait) == traits; }
};

std::span<const Command> get_commands();
// Also accepts MongoDB's lowercase aliases. Returns null for an unknown name.
const Command* find_command(std::string_view name);

// Distinguishes a MongoDB command that Waybill does not implement from an unknown name.
Error make_unknown_command_error(std::string_view name);

}  // namespace waybill::router
