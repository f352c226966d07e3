#include "storage/values/record_batch.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

namespace waybill::storage {
namespace {

// Reading this many unneeded bytes costs less than another request.
constexpr std::uint32_t max_gap_bytes = 4 * kibibyte;
// That of a batch of point reads.
constexpr std::size_t typical_record_count = 32;

void read_extents(const ValueState& state, std::span<ExtentRead> reads, bool is_direct,
                  AlignedMemory& memory) {
  const ReadStallTimer::Read pending(state.directory.get_read_stall_timer());
  state.directory.get_file_system().read_extents(reads, is_direct, memory);
}

// Returns false if `pointer`, which does not precede `read`, needs a request of its own.
bool extend_read(ExtentRead& read, const File* file, const ValuePointer& pointer) {
  if (read.file != file || pointer.offset > read.offset + read.size + max_gap_bytes) return false;
  const std::size_t size = std::size_t{pointer.offset} + pointer.size - read.offset;
  if (size > value_burst_bytes) return false;
  read.size = std::max(read.size, size);
  return true;
}

}  // namespace

Result<const ValueFile*> find_value_file(const ValueState& state, const ValuePointer& pointer) {
  const auto found = state.catalog.files.find(pointer.file_number);
  if (found != state.catalog.files.end() && pointer.size >= record_header_bytes) {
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

void RecordBatch::read_records(bool is_direct) {
  struct Target {
    Record* record = nullptr;
    const ExtentRead* read = nullptr;
  };
  absl::InlinedVector<Target, typical_record_count> targets;
  for (Record& record : records_) targets.push_back({&record});
  std::ranges::sort(targets, {}, [](const Target& target) {
    return std::tie(target.record->pointer.file_number, target.record->pointer.offset);
  });
  absl::InlinedVector<ExtentRead, typical_record_count> reads;
  // The targets point into it.
  reads.reserve(targets.size());
  for (Target& target : targets) {
    const ValuePointer& pointer = target.record->pointer;
    const Result<const ValueFile*> found = find_value_file(state_, pointer);
    if (!found.ok()) continue;
    File* const file = (*found)->file.get();
    if (reads.empty() || !extend_read(reads.back(), file, pointer)) {
      reads.push_back({file, pointer.offset, pointer.size});
    }
    target.read = &reads.back();
  }
  if (reads.empty()) return;
  read_extents(state_, reads, is_direct, memory_);
  for (const auto& [record, read] : targets) {
    if (read == nullptr || !read->bytes.ok()) continue;
    record->bytes =
        read->bytes->substr(record->pointer.offset - read->offset, record->pointer.size);
  }
}

Status RecordBatch::decode_value(std::size_t index, std::string_view key,
                                 std::string& value) const {
  const auto& [pointer, bytes] = records_[index];
  ASSIGN_OR_RETURN(const ValueFile* const file, find_value_file(state_, pointer));
  if (!bytes.empty()) return file->decode_value(bytes, pointer, key, value);
  // The failure may have been a neighbor's.
  AlignedMemory memory;
  ExtentRead read{file->file.get(), pointer.offset, pointer.size};
  read_extents(state_, {&read, 1}, /*is_direct=*/false, memory);
  ASSIGN_OR_RETURN(const std::string_view record, std::move(read.bytes));
  return file->decode_value(record, pointer, key, value);
}

}  // namespace waybill::storage
