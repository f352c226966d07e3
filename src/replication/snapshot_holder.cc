#include "replication/snapshot_holder.h"

#include <algorithm>

namespace waybill::replication {
namespace {

// Each snapshot pins memory and obsolete files.
constexpr std::size_t max_hold_count = 4;
constexpr Duration max_hold_duration = 10min;

}  // namespace

SnapshotHolder::SnapshotHolder(MemberContext& context, const Consensus& consensus)
    : context_(context),
      consensus_(consensus),
      holds_changed_(context.runtime),
      tasks_(context.runtime) {
  tasks_.spawn(expire_holds());
}

Status SnapshotHolder::hold_snapshot(HybridTime time, Duration duration) {
  if (duration == Duration::zero()) {
    holds_.erase(time);
    return {};
  }
  if (!holds_.contains(time)) {
    if (to_underlying(time) == UINT64_MAX)
      return make_error(ErrorCode::bad_value, "no entry can follow time {}", time);
    if (!context_.is_started || context_.is_rebuilding) {
      return consensus_.make_refusal(ErrorCode::recovering, "is starting or rebuilding");
    }
    if (context_.applied_position.time > time) {
      return make_error(ErrorCode::conflicting_operation_in_progress,
                        "{} has already applied entries after time {}", context_.name, time);
    }
    if (holds_.size() == max_hold_count) {
      return make_error(ErrorCode::overloaded, "{} already holds {} snapshots for other backups",
                        context_.name, max_hold_count);
    }
  }
  holds_[time].deadline =
      context_.runtime.get_deadline_after(std::min(duration, max_hold_duration));
  holds_changed_.notify_all();
  return {};
}

Result<std::optional<storage::Snapshot>> SnapshotHolder::find_snapshot(HybridTime time) const {
  const auto found = holds_.find(time);
  if (found != holds_.end()) return found->second.snapshot;
  return consensus_.make_refusal(ErrorCode::recovering,
                                 fmt::format("holds no snapshot of time {}", time));
}

Task<> SnapshotHolder::expire_holds() {
  while (true) {
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    std::erase_if(holds_, [now](const auto& hold) { return hold.second.deadline <= now; });
    MonotonicTime deadline = no_deadline;
    for (const auto& [time, hold] : holds_) deadline = std::min(deadline, hold.deadline);
    co_await holds_changed_.wait(deadline);
  }
}

}  // namespace waybill::replication
