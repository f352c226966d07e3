#pragma once

#include <absl/functional/function_ref.h>

#include "messages/query_context.h"
#include "shard/ownership/ownership_check.h"
#include "shard/sessions/write_session.h"
#include "shard/state/write_batch.h"
#include "shard/write/writes.h"

namespace waybill::shard {

// One request of a router's write command, on the primary.
class WriteCommand {
 public:
  using StepFunction = absl::FunctionRef<Status(const Collection&, WriteSession&)>;

  // The messages must outlive this object.
  WriteCommand(WriteContext& context, const messages::RequestHeader& header,
               const messages::WriteIdentity& identity, std::string_view let_variables);

  WriteContext& get_context() const { return context_; }
  WriteBatch& get_write_batch() { return write_batch_; }
  MonotonicTime get_deadline() const { return get_request_deadline(context_.runtime); }
  // Returns when a search that starts now must end; see RequestHeader.has_max_time.
  MonotonicTime get_search_end_time() const;
  const query::QueryContext& get_query_context() const { return query_context_; }
  // See CompiledStatement.
  std::uint64_t compute_filter_seed() const {
    return compute_checksum(identity_.session(), identity_.transaction_number());
  }

  // Checks version, ownership and the session's high-water mark, runs `step` and appends what it
  // staged, with no suspension between them. Repeats all of it after each WriteBatch::load_missing.
  // Each step after the first counts as progress, which restarts the request's timeout, unless it
  // `is_repeating` work that concurrent writes can invalidate any number of times.
  // `access` and the function that `step` refers to must outlive the result.
  Step<Status> run_step(const KeyAccess& access, StepFunction step, bool is_repeating = false);

  // For a request that was refused for lack of disk space, and may be the retry of an applied one.
  // Runs a `step` that only reads retry records, without the log's capacity, and confirms that this
  // member has every record.
  Task<Status> read_records(const KeyAccess& access, StepFunction step);

  // Once a step has run, later ones then accept a higher shard version if the shard still owns
  // their keys. Work that began again after each move of any range might never end. Such a step
  // must read its document again, because the range may have moved away and back.
  void allow_moves_of_other_keys() { allows_moves_ = true; }
  // The first load of the next step may then fail the request; see Store::admit_miss.
  void set_refusable(bool is_refusable) { is_refusable_ = is_refusable; }

  // True if `error` is the outcome of a statement, and not a reason to repeat or refuse it.
  bool is_statement_error(const Error& error) const {
    return !write_batch_.has_missing() && !is_internal_code(error.code);
  }

  // Suspends until all that the steps wrote or observed is committed.
  replication::PrimaryWait wait_for_commit() {
    return write_batch_.wait_for_commit(get_deadline());
  }

 private:
  // What a step has to wait for, in the order in which try_step finds out.
  enum class Blocker : std::uint8_t { none, quantum, capacity, admission, inherited_mark, data };

  // Runs the step unless something blocks it. `awaited` is what the caller has just waited for.
  Result<Blocker> try_step(const KeyAccess& access, StepFunction step, bool is_repeating,
                           Blocker awaited);
  Task<Status> repeat_step(const KeyAccess& access, StepFunction step, bool is_repeating,
                           Blocker blocker);
  bool lacks_capacity(const KeyAccess& access) const;
  // Returns the request's header, or `adopted` as a copy of it with select_shard_version.
  const messages::RequestHeader& select_header(
      const KeyAccess& access, std::optional<messages::RequestHeader>& adopted) const;
  // Returns false if the shard's version has risen meanwhile, and the step may adopt it.
  Task<Result<bool>> wait_for_admission(const KeyAccess& access);
  // Adds the keys that the step is likely to read to the next WriteBatch::load_missing.
  void request_keys(const Schema& schema, const KeyAccess& access);
  // Returns false, without running `step`, if it needs the session's inherited mark.
  Result<bool> run_session_step(const Collection& collection, StepFunction step);

  void record_progress();
  // Returns the shard's version if a step may run under it in place of the request's, and otherwise
  // the request's.
  std::uint64_t select_shard_version(const KeyAccess& access) const;

  WriteContext& context_;
  const messages::RequestHeader& header_;
  const messages::WriteIdentity& identity_;
  query::QueryContext query_context_;
  WriteBatch write_batch_;
  bool allows_moves_ = false;
  bool is_refusable_ = false;
  bool is_read_only_ = false;
  // That of the first step, which a rename or a new shard key changes.
  std::optional<std::uint64_t> key_version_;
  // The time that the request had left at its first step.
  std::optional<Duration> timeout_;
  // The config service's answer, once it has been asked.
  bool has_read_inherited_mark_ = false;
  std::optional<HighWaterMark> inherited_mark_;
};

}  // namespace waybill::shard
