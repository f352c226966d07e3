#include "rpc/io/stream_batch.h"

namespace waybill::rpc {
namespace {

// A batch reserves the size of the previous one, up to this.
constexpr std::size_t max_reserved_bytes = 64 * kibibyte;

// Suspends until `waiter` is passed to the scheduler.
struct WaiterAwaiter {
  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) const {
    scheduler.suspend_task(waiter, handle);
  }
  void await_resume() const noexcept {}

  Scheduler& scheduler;
  Waiter& waiter;
};

}  // namespace

BatchSender::BatchSender(Runtime& runtime, std::function<void()> fill_batch,
                         std::function<void(StreamBatch)> post_batch)
    : scheduler_(runtime.get_scheduler()),
      fill_batch_(std::move(fill_batch)),
      post_batch_(std::move(post_batch)),
      tasks_(runtime, WorkClass::point) {
  tasks_.spawn_inline(flush_batches());
}

void BatchSender::send_batch() {
  if (batch_.entries.empty() && batch_.jobs.empty()) return;
  StreamBatch next;
  next.entries.reserve(batch_.entries.size());
  next.bytes.reserve(std::min(batch_.bytes.size(), max_reserved_bytes));
  next.shared.reserve(batch_.shared.size());
  post_batch_(std::exchange(batch_, std::move(next)));
}

Task<> BatchSender::flush_batches() {
  while (true) {
    co_await WaiterAwaiter{scheduler_, waiter_};
    fill_batch_();
    send_batch();
  }
}

}  // namespace waybill::rpc
