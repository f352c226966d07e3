#pragma once

namespace waybill {

// Gives the calling thread SCHED_BATCH and, on Linux 6.12 or later, a short time slice. It then
// preempts no thread when it wakes, and an event loop that wakes on its CPU runs almost at once,
// even one of another process. Its share of CPU time stays. Only a thread's first call has an
// effect. See journal/tail_latency.md.
void mark_thread_as_background();

// Leaves the calling thread about a ninth of its weight, so that on saturated CPUs all compute and
// scan threads together weigh less than the event loop. See journal/router_neighbours.md.
void reduce_thread_weight();

}  // namespace waybill
