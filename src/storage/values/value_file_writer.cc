#include "storage/values/value_file_writer.h"

#include <algorithm>

namespace waybill::storage {
namespace {

// The estimate of a half-empty file's live bytes then has a standard error of 6% of the file.
constexpr std::uint64_t max_sampled_key_count = 64;
// Samples stay in memory, so one of long keys has fewer.
constexpr std::uint64_t max_sample_bytes = 6 * kibibyte;

std::string draw_sample(const std::vector<SizedKey>& records, const ValueFileProperties& file,
                        std::uint64_t record_bytes) {
  const std::uint64_t sampled_key_count = std::clamp<std::uint64_t>(
      max_sample_bytes * records.size() / file.index_bytes, 1, max_sampled_key_count);
  std::string sample;
  // The salt chooses the first position, so that every byte has the same chance.
  const std::uint64_t phase = file.id.salt % record_bytes;
  std::uint64_t end_offset = 0;
  std::uint64_t covered_bytes = 0;
  for (const auto& [key, size] : records) {
    end_offset += size;
    const std::uint64_t position_count = (end_offset * sampled_key_count + phase) / record_bytes;
    const std::uint64_t next_covered_bytes = position_count * file.file_bytes / sampled_key_count;
    if (next_covered_bytes == covered_bytes) continue;
    append_sized_key(sample, {key, std::uint32_t(next_covered_bytes - covered_bytes)});
    covered_bytes = next_covered_bytes;
  }
  CHECK(covered_bytes == file.file_bytes, "a sample covers {} of {} bytes", covered_bytes,
        file.file_bytes);
  return sample;
}

}  // namespace

ValueFileWriter::ValueFileWriter(ValueDirectory& directory, Options options)
    : directory_(directory),
      options_(std::move(options)),
      encoder_(options_.dictionary ? std::string_view(options_.dictionary->bytes) : "") {}

Result<ValuePointer> ValueFileWriter::add_value(std::string_view key, std::string_view value,
                                                const Compression& compression,
                                                std::string* block) {
  if (!file_) RETURN_IF_ERROR(start_file());
  ValuePointer pointer{.file_number = ids_.back().number,
                       .offset = get_offset(),
                       .value_bytes = std::uint32_t(value.size())};
  const RecordAddress address{ids_.back(), pointer.offset, key};
  if (compression.is_compressed()) {
    pointer.value_bytes = compression.value_bytes;
    append_compressed_record(buffer_, address, value, pointer.value_bytes);
  } else {
    append_record(buffer_, address, value, encoder_);
  }
  pointer.size = get_offset() - pointer.offset;
  if (block != nullptr)
    *block = buffer_.substr(buffer_.size() - pointer.size + record_header_bytes);
  append_sized_key(index_, {key, pointer.size});
  const ValueFileOptions& limits = directory_.get_options();
  if (get_offset() >= limits.max_file_bytes || index_.size() >= limits.get_max_index_bytes()) {
    RETURN_IF_ERROR(finish_file());
  }
  while (buffer_.size() >= options_.write_bytes)
    RETURN_IF_ERROR(write_buffer(options_.write_bytes));
  return pointer;
}

Status ValueFileWriter::start_file() {
  const ValueFileId id = ids_.emplace_back(directory_.allocate_id());
  if (options_.is_direct) {
    Result<std::unique_ptr<File>> file = directory_.create_file(id, OpenMode::direct);
    // It fails on a file system without direct I/O. Any other error recurs below.
    options_.is_direct = file.ok();
    if (file.ok()) file_ = *std::move(file);
  }
  if (!file_) {
    ASSIGN_OR_RETURN(file_, directory_.create_file(id, OpenMode::read_write));
  }
  return {};
}

Status ValueFileWriter::write_buffer(std::size_t byte_count) {
  std::string_view bytes = std::string_view(buffer_).substr(0, byte_count);
  if (options_.is_direct) {
    const std::size_t padded_bytes = align_to_direct_io(byte_count);
    char* const aligned = aligned_buffer_.reserve_bytes(padded_bytes);
    std::fill(std::ranges::copy(bytes, aligned).out, aligned + padded_bytes, 0);
    bytes = {aligned, padded_bytes};
  }
  RETURN_IF_ERROR(directory_.write_bytes(*file_, written_bytes_, bytes));
  written_bytes_ += byte_count;
  buffer_.erase(0, byte_count);
  return options_.is_direct ? Status() : file_->start_sync();
}

Status ValueFileWriter::finish_file() {
  if (!file_) return {};
  const std::uint32_t index_offset = get_offset();
  Lz4Encoder index_encoder("");
  append_record(buffer_, {ids_.back(), index_offset, {}}, index_, index_encoder);
  append_little_endian(buffer_, index_offset);
  while (!buffer_.empty()) {
    RETURN_IF_ERROR(write_buffer(std::min(buffer_.size(), options_.write_bytes)));
  }
  CHECK(written_bytes_ <= UINT32_MAX, "a value file has {} bytes", written_bytes_);
  if (options_.is_direct) RETURN_IF_ERROR(file_->truncate(written_bytes_));
  RETURN_IF_ERROR(file_->sync());
  file_.reset();

  const std::vector<SizedKey> records = *decode_sized_keys(index_);
  const ValueFileProperties properties{.id = ids_.back(),
                                       .file_bytes = std::uint32_t(written_bytes_),
                                       .record_count = std::uint32_t(records.size()),
                                       .index_bytes = std::uint32_t(index_.size()),
                                       .tier = options_.tier};
  auto file = std::make_shared<const ValueFile>(properties, options_.dictionary);
  RETURN_IF_ERROR(file->verify_size(directory_));
  files_.push_back({std::move(file), draw_sample(records, properties, index_offset)});
  index_.clear();
  written_bytes_ = 0;
  return {};
}

void ValueFileWriter::remove_files() {
  file_.reset();
  files_.clear();
  for (const ValueFileId& id : std::exchange(ids_, {})) std::ignore = directory_.remove_file(id);
}

}  // namespace waybill::storage
