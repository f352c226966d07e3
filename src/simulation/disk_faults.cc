#include "simulation/fault_injector.h"

namespace waybill::simulation {

bool is_caused_by_disk_fault(std::string_view reason, bool was_log_corrupted) {
  const auto mentions = [reason](std::string_view text) {
    return reason.find(text) != std::string_view::npos;
  };
  const bool is_installing = mentions("cannot finish a rebuild") || mentions("checkpoint install");
  // Only a member without data refuses to start on a full disk.
  return (mentions(simulated_runtime::full_disk_message) && mentions("cannot initialize")) ||
         mentions(simulated_runtime::sync_failure_message) ||
         (mentions(simulated_runtime::read_failure_message) && is_installing) ||
         (was_log_corrupted && mentions(get_code_name(ErrorCode::corruption)));
}

Task<> FaultInjector::crash_in_disk_operation(Process& target) {
  const int max_operation_count = random_.choose_value({3, 30});
  target.get_host().disk.get_faults().operations_until_crash =
      static_cast<int>(random_.draw_between(1, max_operation_count));
  co_return;
}

Task<> FaultInjector::slow_down_disk(Process& target) {
  target.get_host().job_latency = {1ms, random_.choose_value<Duration>({20ms, 100ms, 500ms})};
  co_await wait_for_fault_duration();
  target.get_host().job_latency = parameters_.job_latency;
}

Task<> FaultInjector::hang_jobs(Process& target) {
  const double pool_probability = random_.choose_value({0.3, 1.0});
  for (std::size_t index = 0; index < thread_pool_count; ++index) {
    if (!random_.draw_boolean(pool_probability)) continue;
    target.get_host().hung_pools.insert(static_cast<ThreadPool>(index));
  }
  co_await wait_for_fault_duration();
  target.get_host().hung_pools.clear();
}

Task<> FaultInjector::fill_disk(Process& target) {
  disk_errors_.add_full_disk(target);
  target.get_host().disk.get_faults().is_full = true;
  co_await wait_for_fault_duration();
  target.get_host().disk.get_faults().is_full = false;
}

Task<> FaultInjector::fill_disks_of_replica_set(Process& target) {
  TaskGroup faults(runtime_);
  for (Process* member : cluster_.get_members(target.get_set_name())) {
    faults.spawn_inline(fill_disk(*member));
    if (random_.draw_boolean(0.3)) faults.spawn_inline(crash_process(*member));
  }
  co_await faults.wait_until_empty();
}

Task<> FaultInjector::fail_sync(Process& target) {
  ++target.get_host().disk.get_faults().sync_failure_count;
  co_return;
}

Task<> FaultInjector::wipe_disk(Process& target) {
  if (!begin_disk_damage(target)) co_return;
  target.wipe_disk();
  co_await wait_for_fault_duration();
  target.start();
}

Task<> FaultInjector::restore_old_disk(Process& target) {
  return restore_old_directory(target, data_directory);
}

// With an old store and its current log, the member applies every entry since then again.
Task<> FaultInjector::replay_old_entries(Process& target) {
  return restore_old_directory(target, store_directory);
}

Task<> FaultInjector::restore_old_directory(Process& target, std::string directory) {
  simulated_runtime::Disk& disk = target.get_host().disk;
  const simulated_runtime::DiskImage image = disk.capture_image(directory);
  co_await wait_for_fault_duration();
  if (!begin_disk_damage(target)) co_return;
  WAYBILL_LOG(runtime_, warning, "old_directory_restored", "target={} directory={}",
              target.get_name(), directory);
  disk.restore_image(directory, image);
  co_await wait_for_fault_duration();
  target.start();
}

Task<> FaultInjector::corrupt_disk(Process& target) {
  if (!begin_disk_damage(target)) co_return;
  // Each file with the length of its content before any zero padding.
  std::vector<std::pair<std::string, std::size_t>> files;
  for (const auto& [path, content] : target.capture_disk()) {
    const std::size_t used_bytes = content ? content->find_last_not_of('\0') + 1 : 0;
    if (used_bytes > 0) files.emplace_back(fmt::format("{}/{}", data_directory, path), used_bytes);
  }
  if (!files.empty()) {
    const auto& [path, used_bytes] = random_.choose_element(files);
    const std::uint64_t offset = random_.draw_below(used_bytes);
    WAYBILL_LOG(runtime_, warning, "byte_corrupted", "path={} offset={} used_bytes={}", path,
                offset, used_bytes);
    target.get_host().disk.corrupt_byte(path, offset);
    if (path.starts_with(store_directory)) {
      corrupted_store_nodes_.insert(target.get_name());
      damage_budget_.add_corrupt_byte(target, path, offset);
      disk_errors_.add_damaged_store(target);
    } else {
      corrupted_log_nodes_.insert(target.get_name());
    }
  }
  co_await wait_for_fault_duration();
  target.start();
}

// The store opens, and the damage shows only when the document is read or copied.
Task<> FaultInjector::corrupt_latently(Process& target) {
  if (!begin_disk_damage(target)) co_return;
  corrupt_stored_document(target);
  target.start();
}

Task<> FaultInjector::fail_reads(Process& target) {
  if (damage_budget_.reserve_member(target)) co_await make_store_unreadable(target);
}

// The stores are intact afterwards, so the set recovers unless it has discarded them. A restarted
// member also fails to apply the entries that it replays.
Task<> FaultInjector::fail_reads_of_replica_set(Process& target) {
  if (!damage_budget_.reserve_member(target)) co_return;
  TaskGroup faults(runtime_);
  for (Process* member : cluster_.get_members(target.get_set_name())) {
    faults.spawn_inline(make_store_unreadable(*member));
    if (random_.draw_boolean(0.3)) faults.spawn_inline(crash_process(*member));
  }
  co_await faults.wait_until_empty();
}

Task<> FaultInjector::make_store_unreadable(Process& target) {
  disk_errors_.add_damaged_store(target);
  target.get_host().disk.get_faults().unreadable_directory = store_directory;
  co_await wait_for_fault_duration();
  target.get_host().disk.get_faults().unreadable_directory.clear();
}

bool FaultInjector::corrupt_stored_document(Process& member) {
  constexpr std::string_view field_name = "event_count";
  simulated_runtime::Disk& disk = member.get_host().disk;
  std::vector<std::pair<std::string, std::size_t>> locations;
  for (const auto& [path, content] : disk.capture_image(store_directory)) {
    for (std::size_t offset = content ? content->find(field_name) : std::string::npos;
         offset != std::string::npos; offset = content->find(field_name, offset + 1)) {
      locations.emplace_back(fmt::format("{}/{}", store_directory, path), offset);
    }
  }
  if (locations.empty()) return false;
  const auto& [path, offset] = random_.choose_element(locations);
  WAYBILL_LOG(runtime_, warning, "document_corrupted", "target={} path={} offset={}",
              member.get_name(), path, offset);
  disk_errors_.add_damaged_store(member);
  corrupted_store_nodes_.insert(member.get_name());
  disk.corrupt_byte(path, offset);
  return true;
}

bool FaultInjector::begin_disk_damage(Process& target) {
  if (!damage_budget_.reserve_member(target)) return false;
  // Without a power loss the marker survives and has to reveal the damage.
  if (random_.draw_boolean()) {
    target.lose_power();
  } else {
    target.kill();
  }
  return true;
}

}  // namespace waybill::simulation
