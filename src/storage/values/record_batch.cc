#include "storage/values/record_batch.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

namespace waybill::storage {
namespace {

// Reading this many unneeded bytes costs less than another request.
constexpr std::uint32_t max_gap_bytes = 4 * kibibyte;
// Of all reads of one batch.
constexpr std::uint64_t max_readahead_bytes = mebibyte;
// With which a long scan begins in a merged file.
constexpr std::uint32_t dense_readahead_bytes = 32 * kibibyte;
// The readahead of all files may take this part of the page cache.
constexpr std::uint64_t page_cache_divisor = 4;
// That of a batch of point reads.
constexpr std::size_t typical_record_count = 32;

void read_extents(const ValueState& state, std::span<ExtentRead> reads, bool is_direct,
                  AlignedMemory& memory) {
  const ReadStallTimer::Read pending(state.directory.get_read_stall_timer());
  state.directory.get_file_system().read_extents(reads, is_direct, memory);
}

// One request, for the records of a file that lie in [offset, end).
struct Extent {
  // Returns false if `pointer`, which does not precede the extent, needs a request of its own.
  bool add_record(const ValuePointer& pointer) {
    const std::uint32_t record_end = pointer.offset + pointer.size;
    if (file->id.number != pointer.file_number || pointer.offset > end + max_gap_bytes ||
        record_end - offset > value_burst_bytes) {
      return false;
    }
    end = std::max(end, record_end);
    return true;
  }

  const ValueFile* file = nullptr;
  std::uint32_t offset = 0;
  std::uint32_t end = 0;
  // It goes through the page cache, and has its own memory.
  bool has_readahead = false;
  // Empty unless its read has succeeded.
  std::string_view bytes;
};

void add_readahead(const ValueState& state, std::span<Extent> extents, bool is_streaming) {
  const std::uint64_t file_share_bytes = state.directory.get_resources().page_cache_bytes /
                                         page_cache_divisor / state.catalog.files.size();
  std::uint64_t remaining_bytes = max_readahead_bytes;
  for (Extent& extent : extents) {
    const bool is_dense = is_streaming && extent.file->tier == FileTier::merged;
    const std::optional<ScanReadahead::Window> window = extent.file->get_readahead().record_read(
        extent.offset, extent.end,
        {.initial_bytes = is_dense ? dense_readahead_bytes : 0,
         .limit_bytes = std::uint32_t(std::min<std::uint64_t>(
             {ScanReadahead::max_bytes, file_share_bytes, remaining_bytes}))});
    if (!window) continue;
    extent.has_readahead = true;
    if (window->size == 0) continue;
    extent.file->find_open_file()->start_read(window->offset, window->size);
    remaining_bytes -= std::min<std::uint64_t>(remaining_bytes, window->size);
  }
}

void read_selected_extents(const ValueState& state, std::span<Extent> extents, bool has_readahead,
                           bool is_direct, AlignedMemory& memory) {
  absl::InlinedVector<ExtentRead, typical_record_count> reads;
  for (const Extent& extent : extents) {
    if (extent.has_readahead != has_readahead) continue;
    reads.push_back({extent.file->find_open_file(), extent.offset, extent.end - extent.offset});
  }
  if (reads.empty()) return;
  read_extents(state, reads, is_direct, memory);
  const ExtentRead* read = reads.data();
  for (Extent& extent : extents) {
    if (extent.has_readahead != has_readahead) continue;
    if (read->bytes.ok()) extent.bytes = *read->bytes;
    ++read;
  }
}

}  // namespace

Result<const ValueFile*> find_value_file(const ValueState& state, const ValuePointer& pointer) {
  const auto found = state.catalog.files.find(pointer.file_number);
  if (found != state.catalog.files.end() && pointer.size >= record_header_bytes &&
      std::uint64_t{pointer.offset} + pointer.size <= found->second->file_bytes) {
    return found->second.get();
  }
  return make_error(ErrorCode::corruption,
                    "a pointer in {} names no record: file_number={} offset={} size={}",
                    state.directory.get_path(), pointer.file_number, pointer.offset, pointer.size);
}

std::size_t RecordBatch::add_pointer(const ValuePointer& pointer) {
  records_.push_back({pointer});
  return records_.size() - 1;
}

void RecordBatch::read_records(bool is_direct, std::optional<Readahead> readahead) {
  struct Target {
    Record* record = nullptr;
    std::optional<std::size_t> extent_index;
  };
  absl::InlinedVector<Target, typical_record_count> targets;
  for (Record& record : records_) targets.push_back({&record});
  std::ranges::sort(targets, {}, [](const Target& target) {
    return std::tie(target.record->pointer.file_number, target.record->pointer.offset);
  });
  absl::InlinedVector<Extent, typical_record_count> extents;
  for (Target& target : targets) {
    const ValuePointer& pointer = target.record->pointer;
    const Result<const ValueFile*> file = find_value_file(state_, pointer);
    if (!file.ok() || !(*file)->open_file(state_.directory).ok()) continue;
    if (extents.empty() || !extents.back().add_record(pointer)) {
      extents.push_back({*file, pointer.offset, pointer.offset + pointer.size});
    }
    target.extent_index = extents.size() - 1;
  }
  if (extents.empty()) return;
  if (readahead) {
    add_readahead(state_, extents, readahead->is_streaming);
    read_selected_extents(state_, extents, /*has_readahead=*/true, /*is_direct=*/false,
                          *readahead->memory);
  }
  read_selected_extents(state_, extents, /*has_readahead=*/false, is_direct, memory_);
  for (const auto& [record, extent_index] : targets) {
    if (!extent_index || extents[*extent_index].bytes.empty()) continue;
    const Extent& extent = extents[*extent_index];
    record->bytes =
        extent.bytes.substr(record->pointer.offset - extent.offset, record->pointer.size);
  }
}

Status RecordBatch::decode_value(std::size_t index, std::string_view key, std::string_view delta,
                                 std::string& value) {
  ASSIGN_OR_RETURN(const auto record, get_record(index));
  RETURN_IF_ERROR(record.second->decode_value(record.first, records_[index].pointer, key, value));
  return apply_pointer_delta(delta, value);
}

Result<std::pair<std::string_view, const ValueFile*>> RecordBatch::get_record(std::size_t index) {
  const auto& [pointer, bytes] = records_[index];
  ASSIGN_OR_RETURN(const ValueFile* const file, find_value_file(state_, pointer));
  if (!bytes.empty()) return std::pair(bytes, file);
  // The failure may have been a neighbor's.
  ASSIGN_OR_RETURN(File* const open_file, file->open_file(state_.directory));
  ExtentRead read{open_file, pointer.offset, pointer.size};
  read_extents(state_, {&read, 1}, /*is_direct=*/false, retry_memory_);
  ASSIGN_OR_RETURN(const std::string_view record, std::move(read.bytes));
  return std::pair(record, file);
}

}  // namespace waybill::storage
