#pragma once

#include <memory>

#include "replication/administration.pb.h"
#include "replication/control/hand_over_policy.h"
#include "replication/cpu_speed.pb.h"
#include "replication/leadership.h"

namespace waybill::replication {

// Served by every member. The primary calls it.
inline constexpr rpc::Method<Empty, CpuSpeed> measure_cpu_speed_method{
    500, WorkClass::bulk, rpc::Cancellation::at_any_time};

// Computes for 100 ms, in the running task's class. The time of the loop's other work does not
// count, but the time that the host withholds does.
Task<Result<CpuSpeed>> measure_cpu_speed(Runtime& runtime);

// Tells an overloaded primary whose own machine is slow from one whose successor would inherit the
// overload, by running the same computation on both. See journal/admission_control.md.
class SlowMachineCheck {
 public:
  explicit SlowMachineCheck(MemberContext& context) : context_(context), tasks_(context.runtime) {}

  // Call it whenever the primary makes progress. After a second of shedding, and then rarely, it
  // starts a comparison, which ends with a transfer if HandOverPolicy accepts a follower's speed.
  void observe_progress(const std::shared_ptr<Leadership>& leadership);

 private:
  Task<> compare_machines(std::shared_ptr<Leadership> leadership);

  MemberContext& context_;
  HandOverPolicy policy_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
