#include "shard/write/write_queue.h"

#include <ranges>

#include "base/prefetch.h"
#include "replication/replica.h"
#include "shard/ownership/catalog.h"
#include "shard/read/key_prefetch.h"

namespace waybill::shard {
namespace {

// More writes gain nothing from running together, and would delay their batch by over 0.6 ms.
constexpr std::size_t max_queued_count = 40;
// The writes whose cache misses overlap. They take about a quantum.
constexpr std::size_t slice_count = 8;
// A saturated loop's turns are long, and the batch must not wait for one per slice.
constexpr Duration max_yielding_duration = 1500us;

}  // namespace

WriteQueue::Turn::~Turn() {
  if (!is_linked()) return;
  unlink();
  if (queue_.started_turns_.empty()) queue_.turns_ended_.notify_one();
}

WriteQueue::WriteQueue(Runtime& runtime, LogContext& context)
    : runtime_(runtime),
      context_(context),
      queue_full_(runtime),
      turns_ended_(runtime),
      tasks_(runtime, WorkClass::point) {}

// A write that is refused, or that waits for the disk or another shard, must learn so while its
// batch is far.
bool WriteQueue::should_queue(const WriteCall& call) {
  const messages::WriteRequest& request = call.get_request();
  if (is_draining_ || queued_count_ >= max_queued_count || request.statements_size() != 1 ||
      get_work_class(runtime_) != WorkClass::point) {
    return false;
  }
  if (runtime_.should_force_slow_path()) return true;
  const Pacer& pacer = runtime_.get_pacer();
  if (!pacer.is_paced() || pacer.has_disk_waits()) return false;
  if (queued_count_ == 0 &&
      context_.replica.get_next_batch_time() <= runtime_.get_scheduler().get_recent_time()) {
    return false;
  }
  const IncarnationId incarnation{request.header().incarnation()};
  const Collection* collection = context_.catalog.find_latest_collection(incarnation);
  const messages::Statement& statement = request.statements(0);
  return collection != nullptr && !statement.key().empty() &&
         collection->record.shard_version() == request.header().shard_version() &&
         context_.catalog.find_fence(incarnation, /*is_write=*/true) == nullptr &&
         (statement.kind() == messages::STATEMENT_KIND_INSERT
              ? collection->schema->global_indexes.empty()
              : context_.store.has_cache_entry(
                    collection->schema->make_lookup_key(statement.key())));
}

void WriteQueue::add_turn(Turn& turn, std::coroutine_handle<> handle) {
  WAYBILL_PROBE(runtime_, "shard_write_queued_for_batch");
  runtime_.get_scheduler().suspend_task(turn, handle);
  turns_.push_back(turn);
  if (++queued_count_ == 1) tasks_.spawn_inline(drain_queue());
  if (queued_count_ == max_queued_count) queue_full_.notify_one();
}

void WriteQueue::run_slice() {
  for (const Waiter& waiter : turns_ | std::views::take(slice_count)) {
    queue_key_prefetches(context_, static_cast<const Turn&>(waiter).call_,
                         storage::PrefetchTarget::value);
  }
  context_.store.run_prefetches();
  for (std::size_t count = 0; count < slice_count && !turns_.empty(); ++count) {
    Waiter& waiter = turns_.front();
    turns_.pop_front();
    started_turns_.push_back(waiter);
    runtime_.get_scheduler().run_inline(waiter.handle, waiter.context);
  }
}

Task<> WriteQueue::drain_queue() {
  const replication::BatchHold hold = context_.replica.hold_next_batch();
  co_await queue_full_.wait(hold.get_due_time());
  is_draining_ = true;
  const Scheduler& scheduler = runtime_.get_scheduler();
  const MonotonicTime yield_end_time = scheduler.get_recent_time() + max_yielding_duration;
  while (!turns_.empty()) {
    // The tick's reads start their quorum exchange first, and are answered between two slices. A
    // timer resumes in the next turn too, but unlike a yield it precedes a backlog of requests.
    if (scheduler.get_recent_time() < yield_end_time)
      co_await sleep_until(runtime_, scheduler.get_recent_time());
    run_slice();
  }
  // An insert or a new session may have to read the disk. The next batch would be far too late.
  if (!started_turns_.empty()) {
    WAYBILL_PROBE(runtime_, "shard_batch_awaited_queued_write");
    co_await turns_ended_.wait(runtime_.get_deadline_after(runtime_.get_pacer().get_period()));
    started_turns_.clear();
  }
  is_draining_ = false;
  queued_count_ = 0;
}

}  // namespace waybill::shard
