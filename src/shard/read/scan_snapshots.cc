#include "shard/read/scan_snapshots.h"

#include <algorithm>
#include <ranges>

#include "runtime/executor.h"

namespace waybill::shard {
namespace {

constexpr Duration eviction_interval = 250ms;
constexpr std::uint64_t min_budget_bytes = 64 * mebibyte;

}  // namespace

std::uint64_t ScanSnapshots::add_entry(Entry entry) {
  if (entries_.size() >= max_count) return 0;
  if (last_id_ == 0) last_id_ = runtime_.generate_random() >> 1;
  entry.last_use_time = runtime_.get_monotonic_time();
  entries_.emplace(++last_id_, std::move(entry));
  if (tasks_.get_task_count() == 0) tasks_.spawn(run_eviction());
  return last_id_;
}

const ScanSnapshots::Entry* ScanSnapshots::find_entry(std::uint64_t id) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || !store_.has_engine_of(found->second.snapshot)) return nullptr;
  found->second.last_use_time = runtime_.get_monotonic_time();
  return &found->second;
}

void ScanSnapshots::release_entry(std::uint64_t id) {
  auto node = entries_.extract(id);
  if (node.empty() || node.mapped().snapshot.has_same_base(store_.get_snapshot())) return;
  // It may be the last owner of a memtable.
  destroy_in_background(runtime_, std::move(node.mapped()));
}

Task<> ScanSnapshots::run_eviction() {
  while (!entries_.empty()) {
    const auto charge = store_.charge_memory(evict_entries());
    co_await sleep_for(runtime_, eviction_interval);
  }
}

std::uint64_t ScanSnapshots::evict_entries() {
  // A snapshot keeps deleted data on the disk.
  const bool is_disk_full = !store_.check_free_space().ok();
  const MonotonicTime now = runtime_.get_monotonic_time();
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [id, entry] = *next++;
    if (is_disk_full || now - entry.last_use_time >= idle_timeout ||
        !store_.has_engine_of(entry.snapshot)) {
      release_entry(id);
    }
  }
  const std::uint64_t budget_bytes = std::max(store_.get_cache_bytes() / 2, min_budget_bytes);
  std::uint64_t byte_count = estimate_retained_bytes();
  // add_entry needs room until the next call.
  const auto has_excess = [&] {
    return byte_count > budget_bytes || entries_.size() > max_count - max_count / 8;
  };
  if (!has_excess()) return byte_count;
  std::vector<std::uint64_t> ids = list_ids_by_use();
  for (std::span<const std::uint64_t> remaining = ids; has_excess();) {
    // An estimate takes time in proportion to the entries.
    const std::size_t count = 1 + remaining.size() / 16;
    for (const std::uint64_t id : remaining.first(count)) release_entry(id);
    remaining = remaining.subspan(count);
    byte_count = estimate_retained_bytes();
  }
  return byte_count;
}

std::uint64_t ScanSnapshots::estimate_retained_bytes() const {
  const storage::Snapshot current = store_.get_snapshot();
  const storage::Snapshot* later = &current;
  std::uint64_t byte_count = 0;
  for (const Entry& entry : entries_ | std::views::values | std::views::reverse) {
    byte_count += entry.snapshot.estimate_unshared_bytes(*later) +
                  entry.intervals.size() * sizeof(document::KeyInterval);
    later = &entry.snapshot;
  }
  return byte_count;
}

std::vector<std::uint64_t> ScanSnapshots::list_ids_by_use() const {
  std::vector<std::pair<MonotonicTime, std::uint64_t>> uses;
  uses.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) uses.emplace_back(entry.last_use_time, id);
  std::ranges::sort(uses);
  const auto ids = uses | std::views::values;
  return {ids.begin(), ids.end()};
}

}  // namespace waybill::shard
