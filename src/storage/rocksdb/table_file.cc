#include "storage/rocksdb/table_file.h"

#include <fcntl.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <algorithm>

#include "base/prefetch.h"
#include "runtime/real/resource_shortage.h"
#include "storage/disk/write_pacer.h"
#include "storage/rocksdb/key_sample_collector.h"
#include "storage/rocksdb/removed_range_collector.h"
#include "storage/rocksdb/rocksdb_status.h"

namespace waybill::storage {
namespace {

// These files are most of the sorted runs but hold few of the keys, and a false positive reads the
// disk.
constexpr double filter_bits_per_key = 16;
constexpr std::size_t prefetch_distance = 2;
constexpr std::size_t max_prefetched_bytes = 4 * kibibyte;

// The last data block is followed by the filter, the index and the other metadata.
struct TableLayout {
  // Zero if the first data block is also the last.
  std::uint64_t first_block_bytes = 0;
  std::uint64_t last_block_offset = 0;
  std::uint64_t file_bytes = 0;
};

Result<TableLayout> write_batch(rocksdb::SstFileWriter& writer, const EngineBatch& batch,
                                WritePacer& pacer) {
  TableLayout layout;
  // A range tombstone does not cover the keys of its own file.
  for (const KeyRange& range : batch.removed_ranges) {
    RETURN_IF_ERROR(convert_status(writer.DeleteRange(range.begin, range.end)));
  }
  for (std::size_t index = 0; index < batch.entries.size(); ++index) {
    if (index + prefetch_distance < batch.entries.size()) {
      const auto& [key, value, compression] = batch.entries[index + prefetch_distance];
      prefetch_line(key.data());
      if (value) prefetch_bytes(value->data(), std::min(value->size(), max_prefetched_bytes));
    }
    const auto& [key, value, compression] = batch.entries[index];
    RETURN_IF_ERROR(convert_status(value ? writer.Put(key, *value) : writer.Delete(key)));
    // The size excludes the block that holds `key`.
    layout.last_block_offset = writer.FileSize();
    if (layout.first_block_bytes == 0) layout.first_block_bytes = layout.last_block_offset;
    pacer.count_entry(batch.entries[index]);
  }
  rocksdb::ExternalSstFileInfo information;
  RETURN_IF_ERROR(convert_status(writer.Finish(&information)));
  layout.file_bytes = information.file_size;
  return layout;
}

Result<FileExtents> load_file_ends(const std::string& path, const TableLayout& layout) {
  const FileDescriptor file = open_descriptor(path, O_RDONLY);
  if (!file.is_open()) return convert_status(make_read_status("open", path, errno)).error();
  // Readahead would fetch mebibytes that nothing needs.
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  FileExtents extents;
  RETURN_IF_ERROR(
      convert_status(extents.load_extent(file.get(), path, 0, layout.first_block_bytes)));
  RETURN_IF_ERROR(convert_status(extents.load_extent(
      file.get(), path, layout.last_block_offset, layout.file_bytes - layout.last_block_offset)));
  return extents;
}

// Reads what an ingestion reads, but checks the status.
Status verify_file_ends(const rocksdb::Options& options, const std::string& path) {
  rocksdb::SstFileReader reader(options);
  RETURN_IF_ERROR(convert_status(reader.Open(path)));
  rocksdb::ReadOptions read_options;
  read_options.fill_cache = false;
  // At a run of removed keys, the iterator stops with Incomplete instead of reading further blocks.
  read_options.max_skippable_internal_keys = 1;
  for (const auto seek : {&rocksdb::Iterator::SeekToFirst, &rocksdb::Iterator::SeekToLast}) {
    const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(read_options));
    ((*iterator).*seek)();
    if (!iterator->status().IsIncomplete()) RETURN_IF_ERROR(convert_status(iterator->status()));
  }
  return {};
}

}  // namespace

bool exceeds_size(const EngineBatch& batch, std::uint64_t byte_count) {
  std::uint64_t batch_bytes = 0;
  return std::ranges::any_of(batch.entries, [&](const EngineBatch::Entry& entry) {
    batch_bytes += entry.get_byte_count();
    return batch_bytes > byte_count;
  });
}

rocksdb::Options make_uncached_options(rocksdb::Options options) {
  rocksdb::BlockBasedTableOptions table;
  table.no_block_cache = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

Status write_table_file(rocksdb::Options options, TablePolicy& policy, const EngineBatch& batch,
                        const std::string& path) {
  options.compression = rocksdb::kNoCompression;
  // A request may wait for a write-back, so it must not yield its CPU after each block.
  options.table_properties_collector_factories = {make_removed_range_collector(),
                                                  make_key_sample_collector()};
  auto table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  WritePacer pacer(batch, /*may_sleep=*/true);
  if (pacer.is_paced()) {
    options.writable_file_max_buffer_size = options.bytes_per_sync = WritePacer::paced_write_bytes;
  }
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, nullptr, false);
  RETURN_IF_ERROR(convert_status(writer.Open(path)));
  ASSIGN_OR_RETURN(const TableLayout layout, write_batch(writer, batch, pacer));
  ASSIGN_OR_RETURN(policy.batch_extents, load_file_ends(path, layout));
  return verify_file_ends(make_uncached_options(options), path);
}

}  // namespace waybill::storage
