#pragma once

#include <forward_list>

#include "base/scoped_count.h"
#include "messages/write_error.h"
#include "router/dispatch/dispatcher.h"
#include "router/protocol/operation_storage.h"
#include "router/write/keyless_write.h"
#include "router/write/write_command.h"

namespace waybill::router {

// Applies each statement of `command` exactly once to the collection that the request names,
// creating it if a statement inserts, and sets the statements' results. An ordered command stops at
// its first failed statement and leaves the later results unset.
//
// Fails if the outcome of the command as a whole cannot be reported. The error has outcome_unknown
// set unless no statement was applied.
//
// It runs in rounds. A round sends the next statements that each have one owner, grouped by shard.
// A statement that involves several shards runs alone, between rounds. If the last statement is
// large, its permit is held until the executor is destroyed.
class WriteExecutor final : public Operation {
 public:
  WriteExecutor(Context& context, WriteCommand& command, ReusedMessages& messages);

  Progress run_step(Status task_status) override;

 private:
  enum class Stage : std::uint8_t { unstarted, rounds, absent_reply };

  // The statements of one round that go to one shard.
  struct ShardBatch {
    ShardId shard;
    messages::WriteRequest* request;
  };

  // True if the command has a session of the router instead of the driver's.
  bool uses_pool() const { return !context_.request.transaction_number; }
  bool has_large_permit() const { return large_permit_ && *large_permit_; }
  Status start_command();
  Progress run_rounds(Status task_status);
  // A collection refuses the txnNumber of a command that found it missing, with `error`. Repeats
  // the reply of that command, or returns `error` if this is not its retry.
  Task<Status> repeat_absent_reply(Error error);
  Status finish_command(Status status);

  // Such a statement begins a round, because its document is copied beforehand.
  bool is_large(const WriteStatement& statement) const {
    return statement.document.bytes().size() >= context_.services.options.write_round_bytes;
  }
  Task<Status> prepare_large_statement(const CollectionView& view);
  // Moves first_pending_index_ past finished statements. Returns false if none remains to run.
  bool advance_to_pending();
  // Fills batches_.
  Status plan_round(const CollectionView& view);
  // Fails the next pending upserts, for whose `_id`s the reply has no room.
  Status refuse_upserts();
  // Returns the statement's owner, or nullopt if it needs a protocol across shards. Sets
  // needs_revalidation_ if it fails with an error that a current table may not give.
  Result<std::optional<ShardId>> target_statement(const CollectionView& view, std::size_t index,
                                                  messages::Statement& message);
  // Has an owner confirm `view` and sets revalidated_view_, or records the owner's refusal.
  Task<> revalidate_shard_key(const CollectionView& view);
  // Counts the command as a writer of `key`, and makes it bulk work if that has too many.
  void record_written_key(std::string_view key, ShardId shard);
  void start_single_batch();
  void finish_single_batch(Status status);
  Task<> send_batches();
  void end_round();
  // Returns false if the batch failed. `reply` is used only if `status` is a success.
  bool accept_reply(const ShardBatch& batch, Status status, messages::WriteReply& reply);
  Task<Status> run_alone(const CollectionView& view);
  Task<Status> agree_on_generated_values(const CollectionView& view);
  Task<Status> handle_absent_collection();
  // Fails without a creation if the command may have been applied before a drop or a rename.
  // Succeeds if the name is no longer a view's.
  Task<Status> refuse_view();
  // Fails if a dropped collection of this name may have applied the command.
  Task<Status> check_inherited_mark();
  // Returns false if the outcome of the creation is unknown; the next attempt looks the collection
  // up.
  Task<Result<bool>> create_absent_collection();
  bool can_insert() const;
  Task<> report_no_matches();
  // Has the config service log that a driver's write matched nothing, unless another router's
  // attempt preceded the drop. Returns false if the collection exists again.
  Task<Result<bool>> record_absent_write();
  Error make_doubt_error() const;

  Context& context_;
  WriteCommand& command_;
  ReusedMessages& messages_;
  Stage stage_ = Stage::unstarted;
  Dispatcher dispatcher_;
  // Of the current attempt.
  CollectionView view_;
  // Of the current round. The first has the request of messages_.
  absl::InlinedVector<ShardBatch, 1> batches_;
  std::forward_list<messages::WriteRequest> further_requests_;
  // Of the round's documents and filters.
  std::size_t round_bytes_ = 0;
  std::size_t first_pending_index_ = 0;
  // Of the statements before first_pending_index_.
  std::size_t upserted_bytes_ = 0;
  messages::ErrorSizeLimit error_size_limit_;
  // Set once the first pending statement, if it is large, has waited for its turn.
  std::optional<LargeStatementQueues::Permit> large_permit_;
  bool was_large_statement_refused_ = false;
  // Of the first pending statement.
  KeylessState keyless_state_;
  // The pending statements below it have failed beside others, so each now runs by itself.
  std::size_t concurrent_end_index_ = 0;
  std::optional<ScopedCount> key_write_count_;
  bool needs_revalidation_ = false;
  // Of the filters that this round has parsed, and of their intervals. It bounds the round's time.
  std::size_t planned_bytes_ = 0;
  CollectionView revalidated_view_;
  std::size_t revalidation_count_ = 0;
  // Of a round with one batch.
  std::optional<Dispatcher::Call> call_;
};

// Runs a WriteExecutor.
Task<Status> execute_write(Context& context, WriteCommand& command);

}  // namespace waybill::router
