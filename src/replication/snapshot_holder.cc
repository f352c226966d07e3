#include "replication/snapshot_holder.h"

#include <algorithm>

namespace waybill::replication {
namespace {

// Each snapshot pins memory and obsolete files.
constexpr std::size_t max_hold_count = 4;
constexpr Duration max_hold_duration = 10min;
constexpr Duration space_check_interval = 100ms;

}  // namespace

SnapshotHolder::SnapshotHolder(MemberContext& context, const Consensus& consensus)
    : context_(context),
      consensus_(consensus),
      holds_changed_(context.runtime),
      tasks_(context.runtime) {
  tasks_.spawn(expire_holds());
}

Status SnapshotHolder::hold_snapshot(HybridTime time, Duration duration,
                                     const std::string& member_name) {
  for (auto& [held_time, hold] : holds_) {
    const bool has_ended = held_time == time ? duration == Duration::zero() : !member_name.empty();
    if (has_ended) hold.deadlines.erase(member_name);
  }
  remove_unused_holds();
  if (duration == Duration::zero()) return {};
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
  Hold& hold = holds_[time];
  hold.deadlines[member_name] =
      context_.runtime.get_deadline_after(std::min(duration, max_hold_duration));
  // Each entry has a later time than its predecessor, and a halted member applies none.
  if (!hold.snapshot && context_.store.get_applied_position().time == time) {
    hold.snapshot = context_.store.get_snapshot();
  }
  holds_changed_.notify_all();
  return {};
}

Result<std::optional<storage::Snapshot>> SnapshotHolder::find_snapshot(HybridTime time) const {
  const auto found = holds_.find(time);
  if (found != holds_.end()) return found->second.snapshot;
  return consensus_.make_refusal(ErrorCode::recovering,
                                 fmt::format("holds no snapshot of time {}", time));
}

void SnapshotHolder::remove_unused_holds() {
  std::erase_if(holds_, [](const auto& hold) { return hold.second.deadlines.empty(); });
}

Task<> SnapshotHolder::expire_holds() {
  while (true) {
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    // The primary refuses updates only for a quorum's disks. A backup continues on those members.
    if (!holds_.empty() &&
        context_.store.get_space_shortage() >= storage::SpaceShortage::snapshots) {
      WAYBILL_LOG(context_.runtime, warning, "snapshots_released",
                  "the disk has no space for the replaced data that {} snapshots keep",
                  holds_.size());
      release_all();
    }
    MonotonicTime next_deadline = holds_.empty() ? no_deadline : now + space_check_interval;
    for (auto& [time, hold] : holds_) {
      std::erase_if(hold.deadlines, [now](const auto& entry) { return entry.second <= now; });
      for (const auto& [name, deadline] : hold.deadlines) {
        next_deadline = std::min(next_deadline, deadline);
      }
    }
    remove_unused_holds();
    co_await holds_changed_.wait(next_deadline);
  }
}

Task<Result<storage::ScanResult>> scan_until_damage(storage::Store& store,
                                                    storage::Snapshot snapshot,
                                                    storage::KeyRange range) {
  storage::ScanRequest scan;
  scan.range = std::move(range);
  scan.max_entries = SIZE_MAX;
  scan.avoids_loop_thread = true;
  scan.stops_before_damage = true;
  co_return co_await store.scan(std::move(snapshot), std::move(scan));
}

}  // namespace waybill::replication
