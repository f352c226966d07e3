#include "query/spill/sorted_runs.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace waybill::query {
namespace {

constexpr std::size_t block_header_bytes = sizeof(std::uint32_t) + sizeof(std::uint64_t);
constexpr std::size_t record_header_bytes = 2 * sizeof(std::uint32_t);

Result<std::string> read_block(SpillFile& file, SortedRun& run) {
  ASSIGN_OR_RETURN(const std::string header, file.read_bytes(run.begin_offset, block_header_bytes));
  const std::size_t size = load_little_endian<std::uint32_t>(header.data());
  const std::uint64_t offset = run.begin_offset + block_header_bytes;
  if (size <= run.max_block_bytes && offset + size <= run.end_offset) {
    ASSIGN_OR_RETURN(std::string block, file.read_bytes(offset, size));
    run.begin_offset = offset + size;
    if (compute_checksum(block) ==
        load_little_endian<std::uint64_t>(header.data() + sizeof(std::uint32_t))) {
      return block;
    }
  }
  return make_error(ErrorCode::operation_failed,
                    "a block of a query's temporary file is damaged at offset={}", offset);
}

}  // namespace

Status RunWriter::add_record(SortRecord record) {
  if (block_.empty()) block_.resize(block_header_bytes);
  append_little_endian(block_, static_cast<std::uint32_t>(record.key.size()));
  append_little_endian(block_, static_cast<std::uint32_t>(record.value.size()));
  block_.append(record.key).append(record.value);
  return block_.size() < block_bytes_ ? Status() : write_block();
}

Status RunWriter::write_block() {
  const std::string_view records = std::string_view(block_).substr(block_header_bytes);
  std::string header;
  append_little_endian(header, static_cast<std::uint32_t>(records.size()));
  append_little_endian(header, compute_checksum(records));
  std::ranges::copy(header, block_.begin());
  RETURN_IF_ERROR(file_->append_bytes(block_));
  open_run_.end_offset += block_.size();
  open_run_.max_block_bytes = std::max(open_run_.max_block_bytes, block_.size());
  block_.clear();
  return {};
}

Status RunWriter::finish_run() {
  if (!block_.empty()) RETURN_IF_ERROR(write_block());
  block_.shrink_to_fit();
  runs_.push_back(open_run_);
  open_run_ = {runs_.back().end_offset, runs_.back().end_offset};
  return {};
}

Result<RunMerger> RunMerger::open(SpillFile& file, std::span<const SortedRun> runs) {
  RunMerger merger(file);
  for (const SortedRun& run : runs) {
    merger.heap_.push_back(std::make_unique<Reader>(run));
    RETURN_IF_ERROR(merger.advance_last_reader());
  }
  return merger;
}

bool RunMerger::is_after(const std::unique_ptr<Reader>& left,
                         const std::unique_ptr<Reader>& right) {
  const int order = left->record.key.compare(right->record.key);
  return order != 0 ? order > 0 : left->run.end_offset > right->run.end_offset;
}

Status RunMerger::pop_record() {
  std::ranges::pop_heap(heap_, is_after);
  return advance_last_reader();
}

Status RunMerger::advance_last_reader() {
  Reader& reader = *heap_.back();
  if (reader.remaining_bytes.empty()) {
    if (reader.run.begin_offset == reader.run.end_offset) {
      heap_.pop_back();
      return {};
    }
    ASSIGN_OR_RETURN(reader.block, read_block(*file_, reader.run));
    reader.remaining_bytes = reader.block;
  }
  std::string_view& bytes = reader.remaining_bytes;
  const std::size_t key_size = load_little_endian<std::uint32_t>(bytes.data());
  const std::size_t value_size =
      load_little_endian<std::uint32_t>(bytes.data() + sizeof(std::uint32_t));
  reader.record = {bytes.substr(record_header_bytes, key_size),
                   bytes.substr(record_header_bytes + key_size, value_size)};
  bytes.remove_prefix(record_header_bytes + key_size + value_size);
  std::ranges::push_heap(heap_, is_after);
  return {};
}

}  // namespace waybill::query
