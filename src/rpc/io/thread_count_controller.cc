#include "rpc/io/thread_count_controller.h"

#include <algorithm>

namespace waybill::rpc {
namespace {

// Below this many requests per second, a busy loop spends little of its time on sockets. A lone
// client stays below it.
constexpr double min_request_rate = 10'000;
// From this many requests per read, as behind a few busy routers, threads take a tenth off the loop
// at most. They are then used only if it has nearly no time left.
constexpr std::uint64_t batched_request_count = 3;
constexpr double batched_busy_share = 0.9;
// Work returns to the loop below this share of the load that made it leave.
constexpr double return_share = 0.75;
// A thread's share of a CPU above which there are too few, and below which there are enough.
constexpr double max_thread_share = 0.7;
constexpr double target_thread_share = 0.5;
// Consecutive windows before threads are used, before they no longer are, and before one fewer is.
constexpr int start_window_count = 2;
constexpr int stop_window_count = 10;
constexpr int shrink_window_count = 3;

}  // namespace

void ThreadCountController::observe_load(const Load& load) {
  if (busy_share_ == 0) return;
  const double seconds = to_seconds(load.elapsed);
  const double rate = double(load.request_count) / seconds;
  const double loop_share = to_seconds(load.loop_time) / seconds;
  const double thread_share = to_seconds(load.thread_time) / seconds;
  const bool is_batched = load.request_count >= batched_request_count * load.input_count;
  const double busy_share = is_batched ? std::max(busy_share_, batched_busy_share) : busy_share_;
  const bool is_busy = loop_share + thread_share >= busy_share && rate >= min_request_rate;
  if (count_ == 0) {
    busy_rate_ = busy_window_count_ == 0 ? rate : std::min(busy_rate_, rate);
    busy_window_count_ = is_busy ? busy_window_count_ + 1 : 0;
    // The loop may be far behind, and its load does not show how far.
    if (busy_window_count_ == start_window_count) set_count(max_count_);
    return;
  }
  should_move_jobs_ = loop_share >= busy_share_ * (should_move_jobs_ ? return_share : 1);
  // With threads the same requests cost more, so is_busy alone would keep them after a peak.
  const bool is_idle = !is_busy || rate < return_share * busy_rate_;
  idle_window_count_ = is_idle ? idle_window_count_ + 1 : 0;
  const bool has_surplus = thread_share < target_thread_share * double(count_ - 1);
  surplus_window_count_ = has_surplus ? surplus_window_count_ + 1 : 0;
  if (idle_window_count_ == stop_window_count) {
    set_count(0);
  } else if (thread_share > max_thread_share * double(count_)) {
    set_count(std::min(max_count_, 2 * count_));
  } else if (surplus_window_count_ == shrink_window_count) {
    set_count(count_ - 1);
  }
}

void ThreadCountController::set_count(std::size_t count) {
  if (count == 0) {
    idle_window_count_ = 0;
    should_move_jobs_ = false;
  }
  count_ = count;
  busy_window_count_ = surplus_window_count_ = 0;
}

}  // namespace waybill::rpc
