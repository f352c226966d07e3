#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "messages/query_context.h"
#include "query/aggregation/stage_analysis.h"
#include "query/work_budget.h"
#include "runtime/task_group.h"
#include "shard/ownership/ownership_check.h"
#include "shard/read/document_cursor.h"
#include "shard/read/plan_selection.h"
#include "shard/read/read_authority.h"
#include "shard/read/reads.h"
#include "shard/read/scan_output.h"
#include "shard/statistics/statistics.h"
#include "shard/write/compiled_statement.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

// In ScanPosition.index_id: the plan is_merged.
constexpr std::uint64_t merge_flag = std::uint64_t{1} << 63;

// Each result of $unwind adds to the work limit of its document.
bool has_unwind_stage(DocumentView stages) {
  return std::ranges::any_of(stages, [](const document::Field& stage) {
    return stage.value.as_document().get_first_field().name == "$unwind";
  });
}

// One batch of a scan. It owns its input, so background jobs share it.
struct Scan {
  Scan(messages::ScanRequest scan_request, const Options& options)
      : request(std::move(scan_request)),
        intervals(decode_intervals(request.intervals())),
        max_bytes(options.scan_batch_bytes) {}

  KeyAccess get_access() const {
    return {.intervals = intervals, .restrict_to_owned = request.restrict_to_owned()};
  }

  std::size_t get_expression_bytes() const {
    return request.filter().size() + request.projection().size() + request.stages().size() +
           request.finishing_stages().size() + request.let_variables().size() +
           request.sort().size();
  }

  // A projection or a stage that builds a large result exceeds a quantum. Requires `plan`.
  bool may_build_large_results() const {
    return (is_slow && request.projection().size() + request.stages().size() > 0) ||
           has_unwind_stage(DocumentView(request.stages()));
  }

  // True if the batch will probably continue on the scan pool.
  bool is_batch_long(const Options& options) const {
    return is_slow ||
           (request.has_position() && (request.max_documents() == 0 ||
                                       request.max_documents() > options.inline_scan_entries));
  }

  bool is_planned_for(const Collection& collection) const {
    return cursor && cursor->get_schema() == collection.schema &&
           (snapshot_intervals || shard_version == collection.record.shard_version());
  }

  bool is_sorted_by_plan() const {
    return !DocumentView(request.sort()).empty() && cursor->get_plan().is_sorted;
  }

  // True if the router can ask for another batch of an index that must be of the same state.
  bool needs_snapshot() const {
    const bool has_reached_limit =
        request.limit() > 0 && match_count >= request.limit() && cursor->get_plan().is_sorted;
    return request.snapshot_id() == 0 && cursor->get_plan().index != nullptr &&
           !cursor->is_complete() && !has_reached_limit;
  }

  // Sets `cursor`.
  Status open_cursor(const Collection& collection) {
    output.reset();
    PlanRequest plan_request{.filter = DocumentView(request.filter()),
                             .sort = DocumentView(request.sort()),
                             .hint = get_hint(request.hint()),
                             .explain = request.explain(),
                             .limit = request.limit(),
                             .collation = query_context.collation};
    if (const auto distinct = query::find_distinct_input(DocumentView(request.stages()))) {
      plan_request.distinct_path = distinct->path;
      plan_request.merges_distinct_nulls = distinct->merges_nulls;
    }
    if (request.has_position()) {
      plan_request.required_index_id = request.position().index_id() & ~merge_flag;
      if ((request.position().index_id() & merge_flag) != 0)
        plan_request.merge_policy = MergePolicy::all;
    } else {
      plan_request.allows_reversal = true;
      plan_request.merge_policy = merge_policy;
    }
    const DocumentView filter = request.is_filter_implied() ? DocumentView() : plan_request.filter;
    ASSIGN_OR_RETURN(query::Matcher matcher, query::Matcher::compile(filter, query_context));
    std::vector<KeyInterval> keys =
        snapshot_intervals ? *snapshot_intervals : get_covered_intervals(collection, get_access());
    ASSIGN_OR_RETURN(cursor, DocumentCursor::open(collection, std::move(keys), std::move(matcher),
                                                  plan_request));
    shard_version = collection.record.shard_version();
    key_version = collection.record.metadata().key_version();
    return {};
  }

  // Sets `output`, for the cursor's final plan.
  Status prepare_batch() {
    match_count = 0;
    if (request.has_position()) {
      cursor->set_position(request.position().key());
      cursor->get_moved_documents() = MovedDocuments(request.position());
    }
    ASSIGN_OR_RETURN(output, ScanOutput::compile(request, query_context, max_bytes,
                                                 cursor->get_plan().is_sorted));
    if (!request.finishing_stages().empty() && cursor->get_plan().index == nullptr) {
      RETURN_IF_ERROR(output->finish_groups(DocumentView(request.finishing_stages()), query_context,
                                            cursor->get_schema()->pattern));
    }
    cursor->allow_empty_batches();
    if (!output->needs_documents()) cursor->omit_documents();
    if (output->copies_documents() && cursor->get_matcher().find_root() == nullptr)
      cursor->expect_fast_visits();
    if (is_slow || has_unwind_stage(DocumentView(request.stages()))) cursor->avoid_loop_thread();
    return {};
  }

  void discard_batch() {
    output.reset();
    cursor.reset();
    first_key.clear();
  }

  // Does the next step towards `output`, other than the selection of a plan.
  Status plan(const Collection& collection) {
    if (!is_planned_for(collection)) RETURN_IF_ERROR(open_cursor(collection));
    return cursor->has_alternatives() ? Status() : prepare_batch();
  }

  // Sets is_evaluating, and returns the function that clears it.
  auto begin_evaluation() {
    is_evaluating.store(true, std::memory_order_relaxed);
    return [this] { is_evaluating.store(false, std::memory_order_relaxed); };
  }

  Result<bool> add_match(std::string_view key, std::string_view document) {
    if (first_key.empty()) first_key = key;
    ++match_count;
    const absl::Cleanup end_evaluation = begin_evaluation();
    return output->add_match(key, document);
  }

  Result<ScanOutput::Reply> take_reply() {
    const absl::Cleanup end_evaluation = begin_evaluation();
    ASSIGN_OR_RETURN(ScanOutput::Reply reply, output->take_reply());
    const ScanPlan& scan_plan = cursor->get_plan();
    if (!cursor->is_complete()) {
      messages::ScanPosition& position = *reply.message.mutable_next_position();
      position.set_index_id(scan_plan.index != nullptr ? scan_plan.index->get_id() : 0);
      position.set_key(cursor->get_position());
      position.set_cuts_intervals(scan_plan.is_reversed_after_equalities);
      if (scan_plan.index != nullptr) {
        position.set_index_prefix(cursor->get_schema()->make_index_prefix(position.index_id()));
        position.set_replica_set_id(replica_set_id);
        position.set_log_index(log_position.index);
        position.set_log_time(to_underlying(log_position.time));
        if (scan_plan.is_merged) position.set_index_id(position.index_id() | merge_flag);
        RETURN_IF_ERROR(cursor->get_moved_documents().fill_position(position));
      }
    }
    cursor->add_profile(reply.message);
    if (!request.has_position() && !request.explain()) cursor->record_index_use();
    if (!scan_plan.explanation.empty()) reply.message.set_plan(scan_plan.explanation);
    return reply;
  }

  const messages::ScanRequest request;
  const std::vector<KeyInterval> intervals;
  const std::size_t max_bytes;
  query::QueryContext query_context;
  MergePolicy merge_policy = MergePolicy::none;
  // Compiling or evaluating the expressions takes longer than a quantum.
  bool is_slow = false;
  // A thread is running the stages. That work is bounded, and waits for no disk and no queue.
  std::atomic<bool> is_evaluating = false;
  std::uint64_t shard_version = 0;
  std::uint64_t key_version = 0;
  // Set if the request names a snapshot.
  std::optional<std::vector<KeyInterval>> snapshot_intervals;
  std::uint64_t match_count = 0;
  std::optional<DocumentCursor> cursor;
  std::optional<ScanOutput> output;
  std::string first_key;
  // Of the state that the batch reads.
  std::uint64_t replica_set_id = 0;
  storage::AppliedPosition log_position;
};

// A batch cannot end within a document, and a retry would begin that document again. So running
// the stages is progress, which restarts the request's timeout.
Task<> extend_deadline_during_evaluation(ReadContext& context, std::shared_ptr<const Scan> scan) {
  const MonotonicTime deadline = get_request_deadline(context.runtime);
  if (!scan->request.header().allows_extension() || deadline == no_deadline) co_return;
  const Duration timeout = deadline - context.runtime.get_monotonic_time();
  if (timeout <= Duration()) co_return;
  while (true) {
    co_await sleep_for(context.runtime, timeout / 4);
    if (context.runtime.get_monotonic_time() >= get_request_deadline(context.runtime)) co_return;
    if (scan->is_evaluating) context.server.extend_request_deadline(timeout);
  }
}

// Takes the place of the ownership check for a request that names a snapshot. The state was
// committed, and was current during the client's command, so the member's role does not matter.
Result<const Collection*> admit_snapshot_read(ReadContext& context, Scan& scan) {
  const ScanSnapshots::Entry* entry = context.scan_snapshots.find_entry(scan.request.snapshot_id());
  const Collection* collection =
      context.catalog.find_collection(IncarnationId{scan.request.header().incarnation()});
  if (entry == nullptr || collection == nullptr ||
      entry->key_version != collection->record.metadata().key_version()) {
    return make_error(ErrorCode::unavailable, "the member no longer has snapshot_id={}",
                      scan.request.snapshot_id());
  }
  if (!scan.snapshot_intervals) scan.snapshot_intervals = entry->intervals;
  return collection;
}

// Sets scan.is_slow, and discards the cursor, if planning takes longer than a quantum.
Status try_plan_scan(Scan& scan, const Collection& collection) {
  const query::WorkBudget budget(Scheduler::get_quantum());
  Status status = scan.plan(collection);
  scan.is_slow = query::WorkBudget::is_exhausted();
  if (scan.is_slow) scan.cursor.reset();
  return status;
}

// Completes when the scan is planned for the state that has just passed the ownership check.
Task<Status> admit_scan(ReadContext& context, const std::shared_ptr<Scan>& scan,
                        const KeyAccess& access, MonotonicTime deadline) {
  while (true) {
    const Collection* collection = nullptr;
    if (scan->request.snapshot_id() != 0) {
      CO_ASSIGN_OR_RETURN(collection, admit_snapshot_read(context, *scan));
    } else {
      CO_ASSIGN_OR_RETURN(collection, co_await context.ownership_check.admit_request(
                                          scan->request.header(), access, deadline));
    }
    if (scan->is_planned_for(*collection) && scan->output) co_return Status();
    if (!scan->is_slow) {
      Status status = try_plan_scan(*scan, *collection);
      if (status.ok() && !scan->is_slow && !scan->output && try_select_plan(context, *scan->cursor))
        status = try_plan_scan(*scan, *collection);
      if (!scan->is_slow && (!status.ok() || scan->output)) co_return status;
    }
    if (scan->is_planned_for(*collection) && scan->cursor->has_alternatives()) {
      co_await select_plan_in_background(context, *scan->cursor);
      continue;
    }
    set_work_class(context.runtime, WorkClass::bulk);
    CO_RETURN_IF_ERROR(
        co_await run_in_background(context.runtime, ThreadPool::compute,
                                   [scan, planned = *collection] { return scan->plan(planned); }));
  }
}

// Brings the cursor's moved documents from the state of the last batch to `snapshot`.
Task<Status> find_moved_documents(ReadContext& context, const std::shared_ptr<Scan>& scan,
                                  storage::Snapshot snapshot) {
  Runtime& runtime = context.runtime;
  const MonotonicTime deadline = get_request_deadline(runtime);
  const bool may_extend = scan->request.header().allows_extension() && deadline != no_deadline;
  const Duration timeout = may_extend ? deadline - runtime.get_monotonic_time() : Duration();
  // A retry would read the same log again.
  const auto record_progress = [&] {
    if (may_extend && get_request_deadline(runtime) < runtime.get_deadline_after(timeout / 2))
      context.server.extend_request_deadline(timeout);
  };
  CO_ASSIGN_OR_RETURN(
      IndexChanges changes,
      co_await read_index_changes(runtime, context.replica, *scan->cursor, scan->request.position(),
                                  snapshot.get_position().time, record_progress));
  const auto remaining = std::make_shared<IndexChanges>(std::move(changes));
  while (!remaining->empty()) {
    Status status = co_await run_in_background(
        runtime, ThreadPool::scan,
        [scan, snapshot, remaining, max_count = context.options.slice_documents]() -> Status {
          DocumentCursor& cursor = *scan->cursor;
          for (std::size_t count = 0; count < max_count && !remaining->empty(); ++count) {
            const auto node = remaining->extract(remaining->begin());
            RETURN_IF_ERROR(cursor.get_moved_documents().apply_changes(cursor, snapshot, node.key(),
                                                                       node.mapped()));
          }
          return {};
        });
    if (!status.ok()) {
      context.store.report_read_error(snapshot, status.error());
      co_return status;
    }
    record_progress();
  }
  co_return Status();
}

// Returns the state for the next batch, if the scan follows an index. Requires admit_scan.
std::optional<storage::Snapshot> select_snapshot(ReadContext& context, Scan& scan) {
  if (scan.request.snapshot_id() != 0) {
    const storage::Snapshot& snapshot =
        context.scan_snapshots.find_entry(scan.request.snapshot_id())->snapshot;
    // A read on the loop could wait for a collapse of tombstones, which this state never sees.
    if (!snapshot.has_same_base(context.store.get_snapshot())) scan.cursor->avoid_loop_thread();
    return snapshot;
  }
  if (scan.cursor->get_plan().index == nullptr) return std::nullopt;
  return context.store.get_snapshot();
}

// Reads `snapshot`, or else the state that is applied when the task starts.
Task<Status> read_batch(ReadContext& context, const std::shared_ptr<Scan>& scan, ScanMemory& memory,
                        std::optional<storage::Snapshot> snapshot) {
  DocumentCursor& cursor = *scan->cursor;
  if (snapshot) {
    scan->replica_set_id = context.replica.get_replica_set().id();
    scan->log_position = snapshot->get_position();
    const messages::ScanPosition& position = scan->request.position();
    const HybridTime last_batch_time{position.log_time()};
    if (last_batch_time != HybridTime{} &&
        (last_batch_time < scan->log_position.time || !position.entry_changes().empty())) {
      CO_RETURN_IF_ERROR(co_await find_moved_documents(context, scan, *snapshot));
    }
  }
  if (cursor.get_moved_documents().has_unvisited_keys()) {
    cursor.include_unvisited_documents(scan->is_sorted_by_plan());
  }
  const auto visit = [state = scan.get()](std::string_view key, std::string_view document) {
    return state->add_match(key, document);
  };
  co_return co_await cursor.read_batch(context, memory, visit, scan, std::move(snapshot));
}

void keep_snapshot(ReadContext& context, const Scan& scan, storage::Snapshot snapshot,
                   messages::ScanReply& reply) {
  reply.set_snapshot_id(context.scan_snapshots.add_entry(
      {std::move(snapshot), scan.cursor->get_intervals(), scan.key_version}));
  reply.set_snapshot_member(context.server.get_identity().member_name);
}

}  // namespace

Task<Status> release_snapshot(ReadContext& context,
                              const messages::ReleaseSnapshotRequest& request) {
  context.scan_snapshots.release_entry(request.snapshot_id());
  co_return Status();
}

Task<Result<ScanOutput::Reply>> scan_documents(ReadContext& context,
                                               messages::ScanRequest& request) {
  Runtime& runtime = context.runtime;
  auto scan = std::make_shared<Scan>(std::move(request), context.options);
  const absl::Cleanup release_scan = [&] {
    if (scan->get_expression_bytes() > context.options.slice_bytes)
      destroy_in_background(runtime, std::move(scan));
  };
  scan->query_context = messages::make_query_context(runtime, scan->request.let_variables());
  CO_ASSIGN_OR_RETURN(scan->query_context.collation,
                      document::parse_current_collation(DocumentView(scan->request.collation())));
  scan->merge_policy = context.replica.get_cluster_version() >= ClusterVersion::release_0_3
                           ? MergePolicy::all
                           : MergePolicy::null_equalities;
  scan->is_slow = scan->get_expression_bytes() >= context.options.large_document_bytes;
  const MonotonicTime deadline = context.ownership_check.get_deadline(scan->request.header());
  ReadAuthority authority(context.replica, scan->request.options(), deadline);
  const bool reads_current_state = scan->request.snapshot_id() == 0;
  if (reads_current_state)
    CO_RETURN_IF_ERROR(co_await authority.acquire(scan->request.header().router_time_ms()));

  KeyAccess access = scan->get_access();
  access.is_follower = authority.is_follower();
  if (reads_current_state && authority.is_behind_session() &&
      context.has_pending_write(scan->request.header(), access)) {
    CO_RETURN_IF_ERROR(co_await authority.wait_for_pending_entries());
  }
  HybridTime operation_time{};
  std::optional<storage::Snapshot> snapshot;
  ScanMemory memory(runtime, ScanMemory::Purpose::read);
  TaskGroup extension_task(runtime);
  bool extends_deadline = false;
  Status status;
  while (true) {
    status = co_await admit_scan(context, scan, access, deadline);
    if (!status.ok()) break;
    if (scan->may_build_large_results() && !std::exchange(extends_deadline, true))
      extension_task.spawn_subrequest(extend_deadline_during_evaluation(context, scan));
    if (!memory.try_begin_batch(scan->is_batch_long(context.options))) {
      co_await memory.wait_for_charge();
      continue;
    }
    // The batch's snapshot is the state that admit_scan checked: nothing has suspended since.
    snapshot = select_snapshot(context, *scan);
    operation_time =
        reads_current_state ? context.replica.get_applied_time() : snapshot->get_position().time;
    status = co_await read_batch(context, scan, memory, snapshot);
    if (status.ok() && memory.is_refused()) {
      scan->discard_batch();
      snapshot.reset();
      co_await memory.wait_for_charge();
      continue;
    }
    if (status.ok() || !scan->cursor->was_visit_interrupted()) break;
    scan->is_slow = true;
    scan->cursor.reset();
  }
  memory.retain_bytes(scan->output ? scan->output->get_memory_bytes() : 0);
  // An error for the client may result from outdated documents or indexes, so it is confirmed too.
  if (!status.ok() && is_internal_code(status.error().code)) co_return std::move(status).error();
  if (!status.ok() || !scan->needs_snapshot()) snapshot.reset();
  authority.set_deadline(context.ownership_check.get_deadline(scan->request.header()));
  // A cursor's batches follow one another, so a wait for the writers' batch limits its throughput.
  if (reads_current_state)
    CO_RETURN_IF_ERROR(co_await authority.confirm(replication::Urgency::immediate));
  CO_RETURN_IF_ERROR(status);
  if (reads_current_state && !scan->first_key.empty()) {
    context.statistics.record_operation(scan->cursor->get_schema()->incarnation, scan->first_key);
  }

  const auto take_reply = [scan] { return scan->take_reply(); };
  Result<ScanOutput::Reply> reply =
      get_work_class(runtime) == WorkClass::point || scan->output->copies_documents()
          ? take_reply()
          : co_await run_in_background(runtime, ThreadPool::compute, take_reply);
  if (!reply.ok()) co_return reply;
  reply->message.set_operation_time(to_underlying(operation_time));
  if (snapshot) keep_snapshot(context, *scan, *std::move(snapshot), reply->message);
  co_return reply;
}

}  // namespace waybill::shard
