#include "runtime/real/thread_mailbox.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <iterator>

namespace waybill {
namespace {

// Edge-triggered, so the counter never has to be read.
constexpr std::uint32_t polled_events = EPOLLIN | EPOLLET;
// Later messages wait for the next turn, so that a backlog does not delay heartbeats.
constexpr Duration max_delivery_duration = 500us;

}  // namespace

ThreadMailbox::ThreadMailbox(EventLoop& loop, FileDescriptor event)
    : loop_(loop), event_(std::move(event)) {
  loop_.add_descriptor(event_.get(), polled_events, *this);
  loop_.add_urgent_descriptor(event_.get(), polled_events, *this);
}

ThreadMailbox::~ThreadMailbox() {
  loop_.remove_urgent_descriptor(event_.get());
  loop_.remove_descriptor(event_.get(), *this);
}

void ThreadMailbox::post_message(Reactor::Message message) {
  bool was_empty = false;
  {
    const std::lock_guard lock(mutex_);
    was_empty = posted_messages_.empty();
    posted_messages_.push_back(std::move(message));
  }
  if (was_empty) ::eventfd_write(event_.get(), 1);
}

void ThreadMailbox::handle_events(std::uint32_t /*events*/) {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(posted_messages_, std::back_inserter(taken_messages_));
    posted_messages_.clear();
  }
  const MonotonicTime deadline = read_boot_clock() + max_delivery_duration;
  while (!taken_messages_.empty()) {
    taken_messages_.front()();
    taken_messages_.pop_front();
    if (!taken_messages_.empty() && read_boot_clock() >= deadline) {
      ::eventfd_write(event_.get(), 1);
      return;
    }
  }
}

}  // namespace waybill
