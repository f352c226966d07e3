#pragma once

#include <optional>
#include <string>

#include "simulation/client.h"

namespace waybill::simulation {

inline const std::string transaction_database = "bank";

// Runs transactions and snapshot sessions on one session, as a driver does.
class TransactionClient {
 public:
  TransactionClient(Cluster& cluster, Recorder& recorder, RetryPolicy policy = {},
                    std::string database = transaction_database);

  // Each pins the following statements to a router.
  void start_transaction(std::size_t router_index);
  void start_snapshot_session(std::size_t router_index);

  // `fields` is the JSON of a command without its braces.
  Task<CommandResult> run_statement(std::string fields);
  // Runs a find command and its getMore commands. Returns nullopt if one fails.
  Task<std::optional<std::vector<std::string>>> find_documents(std::string collection,
                                                               std::string arguments);

  // Each sends its command once, with the last recoveryToken.
  Task<CommandResult> send_commit(std::size_t router_index);
  Task<CommandResult> send_abort(std::size_t router_index);
  // Repeats the commit through the following routers while its outcome is unknown. `refused` is a
  // TransientTransactionError, whatever the earlier attempts did.
  Task<checker::Outcome> commit_transaction(int max_attempt_count);

  std::size_t get_router_index() const { return router_index_; }
  Session& get_session() { return session_; }

 private:
  Task<CommandResult> send_ending(const char* name, std::size_t router_index);
  std::string format_session_fields(bool is_get_more);

  Recorder& recorder_;
  std::string database_;
  Session session_;
  std::size_t router_count_;
  std::size_t router_index_ = 0;
  std::int64_t number_ = 0;
  bool is_snapshot_session_ = false;
  bool has_started_ = false;
  // JSON, or empty.
  std::string recovery_token_;
  std::string snapshot_time_;
};

// True for a reply with ok: 1 and no write error.
bool is_success(const CommandResult& result);

}  // namespace waybill::simulation
