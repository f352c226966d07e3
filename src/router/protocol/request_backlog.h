#pragma once

#include "runtime/condition.h"
#include "runtime/task_group.h"

namespace waybill::router {

// Holds the requests that exceed the router's own CPU time, so that the others are served promptly
// instead of all being served too late. See journal/admission_control.md.
//
// A deferred request runs once the loop has time to spare, so a burst is absorbed. A refusal costs
// about half as much as an answer, so under a lasting overload each turn sheds only a few.
class RequestBacklog {
 public:
  // One deferred request. `released` is notified when it may continue.
  class Ticket : public ListHook<> {
   public:
    Ticket(RequestBacklog& backlog, Condition& released);

    bool is_released() const { return !is_linked(); }
    bool is_shed() const { return is_shed_; }

   private:
    friend class RequestBacklog;

    Condition& released_;
    MonotonicTime start_time_;
    bool is_shed_ = false;
  };

  explicit RequestBacklog(Runtime& runtime);

  // Call it once for each request that has arrived.
  bool should_defer_request();

 private:
  Duration measure_delay() const;
  Task<> release_requests();

  Runtime& runtime_;
  // Accumulates the fractions of requests that are to be deferred.
  double excess_ = 0;
  IntrusiveList<Ticket> tickets_;
  Counter& deferred_count_;
  DelayGauge delay_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
