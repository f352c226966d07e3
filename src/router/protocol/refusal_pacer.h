#pragma once

#include <cstdint>
#include <map>

#include "runtime/condition.h"
#include "runtime/task_group.h"

namespace waybill::router {

// Limits the rate at which commands are refused for overloaded shards to what the router's spare
// CPU time allows. A refusal costs half as much as an answer, and its client sends another command,
// while a reply that is withheld costs nothing. See journal/admission_control.md.
//
// Clients take turns, so one with few refusals gets them promptly and keeps its connections.
class RefusalPacer {
  struct ClientQueue;

 public:
  // One delayed refusal. `released` is notified when it may be sent.
  class Ticket : public ListHook<> {
   public:
    Ticket(RefusalPacer& pacer, std::uint64_t client_id, Condition& released);
    ~Ticket();

    bool is_released() const { return !is_linked(); }

   private:
    friend class RefusalPacer;

    // Valid until the ticket is released.
    ClientQueue& queue_;
    Condition& released_;
    MonotonicTime start_time_;
  };

  explicit RefusalPacer(Runtime& runtime);

  // Call it once for each request that has arrived.
  void record_request() { ++request_count_; }
  // Call it for each command whose shard does not shed.
  void record_unaffected_command() { has_unaffected_command_ = true; }
  // Returns true if a refusal may be sent at once. Otherwise it needs a Ticket.
  bool try_send_refusal();
  // Whether the router mostly waits for a CPU. The shards then probably share those CPUs, and a
  // refusal takes the time in which they would have served the command.
  bool is_starved();

 private:
  static constexpr Duration max_refusal_delay = 1s;

  struct ClientQueue {
    IntrusiveList<Ticket> tickets;
    // It shrinks while the client closes delayed connections, because a timeout and a new
    // connection cost more than a refusal.
    Duration max_delay = max_refusal_delay;
  };

  // Adds credit for the time since the last call, and ends the window if that is due.
  void advance_time();
  void evaluate_window(MonotonicTime now);
  void release_ticket(Ticket& ticket);
  Task<> release_refusals();

  Runtime& runtime_;
  MonotonicTime window_start_time_;
  // The loop's totals at that time.
  Duration cpu_time_;
  Duration run_queue_time_;
  // In the current window.
  double request_count_ = 0;
  double refusal_count_ = 0;
  bool has_unaffected_command_ = false;
  // A moving average of the share of the time that the loop spends in the run queue.
  double run_queue_share_ = 0;
  // Refusals per second.
  double max_rate_;
  double credit_ = 0;
  MonotonicTime credit_time_;
  // By client id. A queue may be empty.
  std::map<std::uint64_t, ClientQueue> queues_;
  std::uint64_t last_client_id_ = 0;
  Counter& delayed_count_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
