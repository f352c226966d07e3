#pragma once

#include <concepts>
#include <memory>
#include <optional>

#include "base/result.h"
#include "runtime/condition.h"
#include "runtime/step.h"

namespace waybill::replication {

class Leadership;

// A Step<Status> that can also wait for a commit or a confirmation without a coroutine frame. Every
// request on a primary waits for one of them.
class [[nodiscard]] PrimaryWait {
 public:
  enum class Event : std::uint8_t { commit, confirmation };

  template <std::convertible_to<Step<Status>> Outcome>
  PrimaryWait(Outcome&& outcome) : step_(std::forward<Outcome>(outcome)) {}
  // `number` is the log index of a commit, or the round of a confirmation.
  PrimaryWait(std::shared_ptr<Leadership> leadership, Event event, std::uint64_t number,
              MonotonicTime deadline)
      : leadership_(std::move(leadership)), number_(number), deadline_(deadline), event_(event) {}

  bool await_ready();
  void await_suspend(std::coroutine_handle<> handle) {
    wait_ ? wait_->await_suspend(handle) : step_.await_suspend(handle);
  }
  Status await_resume();

  operator Task<Status>() && { return make_task(std::move(*this)); }

 private:
  Step<Status> step_ = Status();
  // If not null, step_ is unused.
  std::shared_ptr<Leadership> leadership_;
  std::uint64_t number_ = 0;
  MonotonicTime deadline_;
  Event event_ = Event::commit;
  std::optional<WaitAwaiter> wait_;
};

}  // namespace waybill::replication
