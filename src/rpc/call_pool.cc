#include "rpc/call_pool.h"

#include <algorithm>

#include "base/prefetch.h"

namespace waybill::rpc {
namespace {

// More than the requests that a saturated primary has in progress.
constexpr std::size_t max_idle_call_count = 1024;
// Those of a point read.
constexpr std::size_t prefetched_call_bytes = sizeof(Call) + 128;
constexpr std::size_t prefetched_request_bytes = 128;
constexpr std::size_t prefetched_frame_bytes = 768;

// True if no background job has the request, and all that such jobs did precedes the return.
bool owns_request(Call& call) {
  if (!std::exchange(call.was_request_shared, false)) return true;
  if (call.request_message.use_count() > 1) return false;
  // use_count is a relaxed load, and the destructor of a copy synchronizes with those of the jobs.
  std::ignore = std::shared_ptr(call.request_message);
  return true;
}

}  // namespace

void* Call::reserve_frame(std::size_t byte_count) {
  CHECK(!coroutine, "call_id={} already has a coroutine", call_id);
  if (byte_count > frame_bytes_) {
    frame_ = std::make_unique_for_overwrite<std::byte[]>(byte_count);
    frame_bytes_ = byte_count;
  }
  return frame_.get();
}

void Call::prefetch_memory() const {
  prefetch_bytes(request_message.get(), prefetched_request_bytes);
  prefetch_bytes(frame_.get(), std::min(frame_bytes_, prefetched_frame_bytes));
}

void CallTask::promise_type::finish_call() {
  Call& call = call_;
  Status status = std::move(status_);
  call.destroy_coroutine();
  call.owner->finish_call(call, std::move(status));
}

Call& CallPool::acquire_call() {
  if (idle_calls_.empty()) idle_calls_.push_back(handler_.create_call());
  Call& call = *idle_calls_.back().release();
  idle_calls_.pop_back();
  call.pool = this;
  // The calls that follow have been idle for a tick.
  const std::size_t count = idle_calls_.size();
  if (count >= 1) idle_calls_[count - 1]->prefetch_memory();
  if (count >= 2) prefetch_bytes(idle_calls_[count - 2].get(), prefetched_call_bytes);
  return call;
}

void CallPool::release_call(Call& call) {
  std::unique_ptr<Call> released(&call);
  call.unlink();
  call.destroy_coroutine();
  if (call.large_request_charge) call.large_request_charge = {};
  std::vector<std::unique_ptr<Call>>& idle_calls = call.pool->idle_calls_;
  if (!call.is_reusable || idle_calls.size() == max_idle_call_count || !owns_request(call)) return;
  call.clear_reply();
  idle_calls.push_back(std::move(released));
}

}  // namespace waybill::rpc
