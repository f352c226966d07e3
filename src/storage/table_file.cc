#include "storage/table_file.h"

#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <thread>

#include "base/prefetch.h"
#include "storage/removed_range_collector.h"
#include "storage/rocksdb_status.h"
#include "storage/table_file_system.h"

namespace waybill::storage {
namespace {

// These files are most of the sorted runs but hold few of the keys, and a false positive reads the
// disk.
constexpr double filter_bits_per_key = 16;
constexpr std::size_t prefetch_distance = 2;
constexpr std::size_t max_prefetched_bytes = 4 * kibibyte;
// A paced write-back delays log syncs less with small bursts. See journal/migration_stalls.md.
constexpr std::size_t paced_write_bytes = 128 * kibibyte;
constexpr Duration min_paced_write_interval = 1500us;
constexpr Duration max_paced_write_interval = 4 * min_paced_write_interval;

bool is_paced(const EngineBatch& batch) {
  return batch.hints.is_paced != nullptr && *batch.hints.is_paced;
}

std::size_t get_entry_bytes(const EngineBatch::Entry& entry) {
  return entry.key.size() + (entry.value ? entry.value->size() : 0);
}

// Spreads the batch over a quarter of the time in which it arrived, which leaves the disk to reads.
Duration choose_write_interval(const EngineBatch& batch) {
  std::size_t byte_count = 0;
  for (const EngineBatch::Entry& entry : batch.entries) byte_count += get_entry_bytes(entry);
  const auto write_count = std::int64_t(1 + byte_count / paced_write_bytes);
  return std::clamp(batch.hints.fill_duration / 4 / write_count, min_paced_write_interval,
                    max_paced_write_interval);
}

Status write_batch(rocksdb::SstFileWriter& writer, const EngineBatch& batch) {
  // A range tombstone does not cover the keys of its own file.
  for (const KeyRange& range : batch.removed_ranges) {
    RETURN_IF_ERROR(convert_status(writer.DeleteRange(range.begin, range.end)));
  }
  const Duration write_interval = choose_write_interval(batch);
  std::size_t unpaced_bytes = 0;
  for (std::size_t index = 0; index < batch.entries.size(); ++index) {
    if (index + prefetch_distance < batch.entries.size()) {
      const auto& [key, value] = batch.entries[index + prefetch_distance];
      prefetch_line(key.data());
      if (value) prefetch_bytes(value->data(), std::min(value->size(), max_prefetched_bytes));
    }
    const auto& [key, value] = batch.entries[index];
    RETURN_IF_ERROR(convert_status(value ? writer.Put(key, *value) : writer.Delete(key)));
    if (batch.hints.step_count != nullptr)
      batch.hints.step_count->fetch_add(1, std::memory_order_relaxed);
    unpaced_bytes += get_entry_bytes(batch.entries[index]);
    if (unpaced_bytes >= paced_write_bytes && is_paced(batch)) {
      std::this_thread::sleep_for(write_interval);
      unpaced_bytes = 0;
    }
  }
  return convert_status(writer.Finish());
}

}  // namespace

bool exceeds_size(const EngineBatch& batch, std::uint64_t byte_count) {
  std::uint64_t batch_bytes = 0;
  return std::ranges::any_of(batch.entries, [&](const EngineBatch::Entry& entry) {
    batch_bytes += get_entry_bytes(entry);
    return batch_bytes > byte_count;
  });
}

Status write_table_file(rocksdb::Options options, const EngineBatch& batch,
                        const std::string& path) {
  options.compression = rocksdb::kNoCompression;
  // A request may wait for a write-back, so it must not yield its CPU after each block.
  options.table_properties_collector_factories = {make_removed_range_collector()};
  auto table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  if (is_paced(batch)) {
    options.writable_file_max_buffer_size = options.bytes_per_sync = paced_write_bytes;
  }
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, nullptr, false);
  RETURN_IF_ERROR(convert_status(writer.Open(path)));
  return write_batch(writer, batch);
}

}  // namespace waybill::storage
