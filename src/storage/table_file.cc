#include "storage/table_file.h"

#include <rocksdb/sst_file_writer.h>

#include <algorithm>
#include <thread>

#include "base/bytes.h"
#include "base/time.h"
#include "storage/prefetch.h"
#include "storage/rocksdb_status.h"

namespace waybill::storage {
namespace {

// One device write. A log write that is queued behind it is barely delayed.
constexpr std::size_t burst_bytes = 512 * kibibyte;
// A paced write takes about a tenth of a core. See journal/migration_stalls.md.
constexpr Duration paced_burst_interval = 4ms;
// A file goes through the page cache if the engine has served this part of its size.
constexpr std::uint64_t cached_file_read_divisor = 4;
constexpr std::size_t prefetch_distance = 2;

std::size_t get_entry_bytes(const EngineBatch::Entry& entry) {
  return entry.key.size() + (entry.value ? entry.value->size() : 0);
}

bool should_bypass_page_cache(const EngineBatch& batch, std::uint64_t recently_read_bytes) {
  const std::uint64_t min_bytes =
      std::max(burst_bytes, recently_read_bytes * cached_file_read_divisor);
  std::uint64_t batch_bytes = 0;
  return std::ranges::any_of(batch.entries, [&](const EngineBatch::Entry& entry) {
    batch_bytes += get_entry_bytes(entry);
    return batch_bytes > min_bytes;
  });
}

Status write_batch(rocksdb::SstFileWriter& writer, const EngineBatch& batch) {
  // A range tombstone does not cover the keys of its own file.
  for (const KeyRange& range : batch.removed_ranges) {
    RETURN_IF_ERROR(convert_status(writer.DeleteRange(range.begin, range.end)));
  }
  std::size_t unpaced_bytes = 0;
  for (std::size_t index = 0; index < batch.entries.size(); ++index) {
    if (index + prefetch_distance < batch.entries.size()) {
      const auto& [key, value] = batch.entries[index + prefetch_distance];
      prefetch_line(key.data());
      if (value) prefetch_value(value->data());
    }
    const auto& [key, value] = batch.entries[index];
    RETURN_IF_ERROR(convert_status(value ? writer.Put(key, *value) : writer.Delete(key)));
    unpaced_bytes += get_entry_bytes(batch.entries[index]);
    if (unpaced_bytes >= burst_bytes && batch.is_paced != nullptr && *batch.is_paced) {
      std::this_thread::sleep_for(paced_burst_interval);
      unpaced_bytes = 0;
    }
  }
  return convert_status(writer.Finish());
}

}  // namespace

Status write_table_file(rocksdb::Options options, const EngineBatch& batch, const std::string& path,
                        std::uint64_t recently_read_bytes) {
  options.compression = rocksdb::kNoCompression;
  rocksdb::EnvOptions file_options(options);
  file_options.writable_file_max_buffer_size = burst_bytes;
  file_options.bytes_per_sync = burst_bytes;
  if (should_bypass_page_cache(batch, recently_read_bytes)) {
    rocksdb::EnvOptions direct_options = file_options;
    direct_options.use_direct_writes = true;
    rocksdb::SstFileWriter writer(direct_options, options, nullptr, false);
    // This fails on a file system without direct I/O. Any other error recurs below.
    if (writer.Open(path).ok()) return write_batch(writer, batch);
  }
  rocksdb::SstFileWriter writer(file_options, options, nullptr, false);
  RETURN_IF_ERROR(convert_status(writer.Open(path)));
  return write_batch(writer, batch);
}

}  // namespace waybill::storage
