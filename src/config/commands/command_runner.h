#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "config/commands/command_records.h"
#include "config/context.h"

namespace waybill::config {

// Runs each command at most once, and in the order of the tickets (see CommandIdentity).
//
// A sender gets its ticket while it still waits for the command. So a command that was sent after
// that sender had given up has a higher ticket, and revokes the earlier one before it reads the
// catalog for its own outcome.
class CommandRunner {
 public:
  // One request of a command.
  struct Command {
    const messages::CommandIdentity& identity;
    CommandKind kind = CommandKind::single_change;
    // See plan.h. It is not called after the change that starts the command.
    std::function<Plan()> planner;
    // If not null, the planner fills it, and a repetition gets the same value.
    google::protobuf::MessageLite* reply = nullptr;
    // For CommandStatus.found_key.
    std::string found_key;
    // If not empty, the command creates this database unless it exists. It views the request.
    std::string_view database;
    // The shard that the command registers. It views the request.
    std::string_view added_shard;
    // False if the success promises no state of the catalog, or if a later step waits for shards.
    bool needs_witnesses = true;
  };

  explicit CommandRunner(const Context& context) : context_(context) {}

  // Returns the command's outcome, or `timeout` with a CommandStatus. A success survives the
  // rollback of the config members' disks, or else stops the service. See CatalogVerifier.
  Task<Status> run_command(Command command);

  // False if a request with `identity` cannot start a command, now or later.
  bool may_start(const messages::CommandIdentity& identity) const;

  // Returns the error that makes the sender repeat its request as a continuation.
  Error request_continuation();

 private:
  struct Attempt;

  Task<> wait_for_earlier_tickets(std::uint64_t sequence);
  Plan plan_step(Attempt& attempt);
  Plan plan_start(Attempt& attempt);
  Plan follow_record(Attempt& attempt, const CommandRecord& record) const;
  // Gives the `timeout` of a request its CommandStatus.
  void describe_wait(Attempt& attempt, Error& timeout) const;
  const messages::ShardRecord* find_failing_shard(const Error& deferral) const;
  bool can_start(const Attempt& attempt) const;
  void revoke_tickets_below(std::uint64_t sequence);
  Error issue_ticket(messages::CommandStatus status);
  // Zero unless this member is the primary.
  std::uint64_t get_term() const;
  std::int64_t get_time_us() const;

  const Context& context_;
  // Not reset by a new term.
  std::uint64_t last_sequence_ = 0;
  std::uint64_t first_valid_sequence_ = 0;
  // The tickets whose requests have not arrived, and until when later ones wait for them. Otherwise
  // the commands of a distant router could lose every race.
  std::map<std::uint64_t, MonotonicTime> expected_sequences_;
  std::multimap<std::uint64_t, Condition*> waiting_sequences_;
};

}  // namespace waybill::config
