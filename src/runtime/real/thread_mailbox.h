#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "runtime/reactor.h"
#include "runtime/real/event_loop.h"

namespace waybill {

// Delivers messages from any thread to an event loop, even between the ticks of a paced one.
class ThreadMailbox final : Pollable {
 public:
  // `event` is an eventfd. The constructor and the destructor require that `loop` is not running
  // on another thread.
  ThreadMailbox(EventLoop& loop, FileDescriptor event);
  ThreadMailbox(const ThreadMailbox&) = delete;
  ThreadMailbox& operator=(const ThreadMailbox&) = delete;
  ~ThreadMailbox();

  void post_message(Reactor::Message message);

 private:
  void handle_events(std::uint32_t events) override;

  EventLoop& loop_;
  FileDescriptor event_;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::vector<Reactor::Message> posted_messages_;
  // Only the loop's thread uses it.
  std::deque<Reactor::Message> taken_messages_;
};

}  // namespace waybill
