#include "router/operations/operation_control.h"

#include <algorithm>
#include <set>

#include "document/text.h"
#include "document/value.h"
#include "router/commands/command_table.h"
#include "router/protocol/connection.h"
#include "router/transaction/transaction_registry.h"

namespace waybill::router {
namespace {

// One router's part of currentOp. The oldest operations are listed first.
constexpr std::size_t max_listing_bytes = 256 * kibibyte;
// A larger command is listed by its name and shape alone.
constexpr std::size_t max_listed_command_bytes = kibibyte;

class SessionMatcher {
 public:
  explicit SessionMatcher(const messages::SessionSelection& selection)
      : user_names_(selection.user_names().begin(), selection.user_names().end()),
        session_ids_(selection.session_ids().begin(), selection.session_ids().end()) {}

  bool matches(std::string_view user_name, std::string_view session_id) const {
    return !session_id.empty() && (user_names_.empty() || user_names_.contains(user_name)) &&
           (session_ids_.empty() || session_ids_.contains(session_id));
  }

 private:
  std::set<std::string_view> user_names_;
  std::set<std::string_view> session_ids_;
};

// Returns the commands in progress, other than the hellos of drivers' monitors.
std::vector<Context*> get_running_commands(Services& services) {
  std::vector<Context*> contexts;
  for (const Connection& connection : services.connections) {
    Context* context = connection.get_state().running_command;
    if (context != nullptr && !context->command->has_trait(CommandTrait::handshake)) {
      contexts.push_back(context);
    }
  }
  return contexts;
}

std::string format_operation_id(const Context& context) {
  return fmt::format("{}{}", get_operation_id_prefix(context.services), context.operation_number);
}

std::string_view get_operation_type(const Command& command) {
  if (command.name == "find") return "query";
  if (command.name == "getMore") return "getmore";
  if (command.name == "delete") return "remove";
  return command.name == "insert" || command.name == "update" ? command.name : "command";
}

document::Builder begin_entry(const Services& services, std::string_view type) {
  document::Builder entry;
  entry.append_string("type", type)
      .append_string("host", services.rpc_client.get_identity().member_name);
  return entry;
}

void append_owner(document::Builder& entry, std::string_view user_name,
                  std::string_view session_id) {
  if (!session_id.empty()) {
    entry.begin_document("lsid")
        .append_binary("id", session_id, document::uuid_binary_subtype)
        .end_nested();
  }
  if (user_name.empty()) return;
  const std::size_t separator = user_name.find('.');
  entry.begin_array("effectiveUsers")
      .begin_document("")
      .append_string("user", user_name.substr(separator + 1))
      .append_string("db", user_name.substr(0, separator))
      .end_nested()
      .end_nested();
}

bool is_listable(ValueView value) {
  return value.payload().size() <= max_listed_command_bytes && document::has_valid_text(value);
}

void append_command(document::Builder& entry, const Context& context) {
  const Request& request = context.request;
  const bool may_hold_credentials = context.command->privilege == security::Privilege::none ||
                                    context.command->privilege == security::Privilege::user_admin;
  if (!may_hold_credentials && is_listable(request.body.as_value())) {
    entry.append_document("command", request.body);
    return;
  }
  entry.begin_document("command").append_int32(request.name, 1).append_boolean("$truncated", true);
  const ValueView comment = request.body.get("comment");
  if (is_listable(comment)) entry.append_value("comment", comment);
  entry.end_nested();
}

void append_transaction(document::Builder& entry, const Transaction& transaction,
                        MonotonicTime now) {
  entry.begin_document("transaction")
      .begin_document("parameters")
      .append_int64("txnNumber", transaction.number)
      .append_boolean("autocommit", false)
      .end_nested()
      .append_timestamp("globalReadTimestamp", to_underlying(transaction.snapshot_time))
      .append_int64("timeOpenMicros", (now - transaction.start_time) / 1us)
      .append_integer("numParticipants", std::ssize(transaction.participants))
      .end_nested();
}

std::string describe_operation(const Context& context, MonotonicTime now) {
  const Request& request = context.request;
  const ConnectionState& connection = context.connection;
  const auto elapsed =
      std::chrono::duration_cast<std::chrono::microseconds>(now - context.start_time);
  document::Builder entry = begin_entry(context.services, "op");
  entry.append_string("opid", format_operation_id(context))
      .append_boolean("active", true)
      .append_string("op", get_operation_type(*context.command))
      .append_string("ns", document::sanitize_text(request.get_namespace()))
      .append_int64("secs_running", elapsed / 1s)
      .append_int64("microsecs_running", elapsed.count())
      .append_integer("connectionId", connection.id)
      .append_string("client", connection.peer_address)
      .append_string("appName", connection.application_name)
      .append_string("queryShape", context.format_shape())
      .append_string("planSummary", context.profile.format_plan())
      .append_int64("docsExamined",
                    static_cast<std::int64_t>(context.profile.examined_document_count));
  entry.begin_array("shards");
  for (const ShardId shard : context.profile.shards) {
    entry.append_string("", context.services.shards.get_shard_name(shard));
  }
  entry.end_nested();
  append_owner(entry, connection.user_name, request.session_id);
  append_command(entry, context);
  if (context.transaction && request.transaction.has_autocommit)
    append_transaction(entry, *context.transaction, now);
  return entry.finish();
}

std::string describe_cursor(const Services& services, std::int64_t id, const CursorOwner& owner,
                            const Cursor& cursor) {
  document::Builder entry = begin_entry(services, "idleCursor");
  entry.append_string("ns", document::sanitize_text(owner.collection_name))
      .append_integer("connectionId", owner.connection_id)
      .append_string("queryShape", cursor.get_origin().shape);
  append_owner(entry, owner.user_name, owner.session_id);
  return entry.begin_document("cursor").append_int64("cursorId", id).end_nested().finish();
}

std::vector<std::string> list_operations(Services& services,
                                         const messages::OperationSelection& selection) {
  std::vector<std::string> documents;
  std::size_t byte_count = 0;
  std::int64_t omitted_count = 0;
  const auto add_entry = [&](std::string_view user_name, const auto& describe) {
    if (selection.has_user_name() && selection.user_name() != user_name) return;
    if (byte_count < max_listing_bytes) {
      byte_count += documents.emplace_back(describe()).size();
    } else {
      ++omitted_count;
    }
  };
  std::vector<Context*> contexts = get_running_commands(services);
  std::ranges::sort(contexts, {}, &Context::operation_number);
  const MonotonicTime now = services.runtime.get_monotonic_time();
  for (const Context* context : contexts) {
    add_entry(context->connection.user_name, [&] { return describe_operation(*context, now); });
  }
  std::set<const Transaction*> running_transactions;
  for (const Context* context : contexts) running_transactions.insert(context->transaction.get());
  for (const auto& [session, transaction] : services.transactions->get_transactions()) {
    if (selection.omits_idle_sessions()) break;
    if (transaction->state != Transaction::State::active ||
        running_transactions.contains(transaction.get())) {
      continue;
    }
    add_entry(session.first, [&] {
      document::Builder entry = begin_entry(services, "idleSession");
      append_owner(entry.append_boolean("active", false), session.first, session.second);
      append_transaction(entry, *transaction, now);
      return entry.finish();
    });
  }
  if (selection.includes_idle_cursors()) {
    services.cursors.visit_idle_cursors(
        [&](std::int64_t id, const CursorOwner& owner, const Cursor& cursor) {
          add_entry(owner.user_name, [&] { return describe_cursor(services, id, owner, cursor); });
        });
  }
  if (omitted_count > 0) {
    documents.push_back(
        begin_entry(services, "omitted").append_int64("count", omitted_count).finish());
  }
  return documents;
}

void kill_operation(Services& services, std::string_view operation_id) {
  if (!operation_id.starts_with(get_operation_id_prefix(services))) return;
  for (Context* context : get_running_commands(services)) {
    if (format_operation_id(*context) == operation_id) context->interrupt("killOp");
  }
}

void kill_sessions(Services& services, const messages::SessionSelection& selection,
                   const Context* caller) {
  const SessionMatcher sessions(selection);
  for (Context* context : get_running_commands(services)) {
    if (context != caller &&
        sessions.matches(context->connection.user_name, context->request.session_id)) {
      context->interrupt("the killing of its session");
    }
  }
  services.cursors.kill_cursors([&](const CursorOwner& owner) {
    return sessions.matches(owner.user_name, owner.session_id);
  });
  services.transactions->abort_sessions([&](const TransactionRegistry::SessionKey& session) {
    return sessions.matches(session.first, session.second);
  });
}

}  // namespace

std::string get_operation_id_prefix(const Services& services) {
  // Two processes can have one name, such as a router and its successor.
  const auto process_tag = static_cast<std::uint32_t>(
      compute_checksum(document::Value::make_object_id(services.process_id).view().payload()));
  return fmt::format("{}:{:08x}:", services.rpc_client.get_identity().member_name, process_tag);
}

std::vector<std::string> execute_instruction(Services& services,
                                             const messages::RouterInstruction& instruction,
                                             const Context* caller) {
  if (instruction.has_list_operations()) {
    return list_operations(services, instruction.list_operations());
  }
  if (instruction.has_list_commit_evidence()) {
    std::vector<std::string> messages = services.shards.list_commit_evidence();
    messages.push_back(services.config_commit_evidence.SerializeAsString());
    return messages;
  }
  if (instruction.has_kill_sessions()) kill_sessions(services, instruction.kill_sessions(), caller);
  kill_operation(services, instruction.kill_operation());
  for (const std::string& session_id : instruction.refresh_sessions().session_ids()) {
    services.cursors.refresh_session(session_id);
  }
  return {};
}

}  // namespace waybill::router
