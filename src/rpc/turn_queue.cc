#include "rpc/turn_queue.h"

#include <algorithm>

#include "runtime/condition.h"

namespace waybill::rpc {
namespace {

constexpr std::size_t frames_per_turn = 128;
// The connections share this many frames equally in the first pass over the queue.
constexpr std::size_t frames_per_pass = 1024;
constexpr std::size_t min_quantum = 4;
constexpr std::size_t max_doubling_count = 5;

}  // namespace

std::size_t TurnQueue::get_quantum(std::size_t connection_count, std::size_t pass_count) {
  const std::size_t first_quantum = std::max(min_quantum, frames_per_pass / connection_count);
  const std::size_t doubled_quantum = first_quantum << std::min(pass_count, max_doubling_count);
  return std::max(first_quantum, std::min(doubled_quantum, frames_per_turn));
}

bool TurnQueue::has_capacity() {
  const std::uint64_t turn_count = runtime_.get_scheduler().get_turn_count();
  if (std::exchange(turn_count_, turn_count) != turn_count) frame_count_ = 0;
  return entries_.empty() && frame_count_ < frames_per_turn;
}

void TurnQueue::enqueue(Entry& entry) {
  entries_.push_back(entry);
  if (tasks_.get_task_count() == 0) tasks_.spawn_inline(serve_entries());
}

Task<> TurnQueue::serve_entries() {
  while (!entries_.empty()) {
    co_await yield(runtime_);
    for (std::size_t frame_count = 0; frame_count < frames_per_turn && !entries_.empty();) {
      Entry& entry = entries_.front();
      entries_.pop_front();
      frame_count += entry.handle_turn();
    }
  }
}

}  // namespace waybill::rpc
