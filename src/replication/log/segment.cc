#include "replication/log/segment.h"

#include <algorithm>

#include "base/bytes.h"

namespace waybill::replication {
namespace {

constexpr std::uint64_t seek_interval_bytes = 64 * kibibyte;
constexpr std::size_t retained_buffer_bytes = 256 * kibibyte;
constexpr std::string_view segment_suffix = ".segment";
// Release 0.2.0 deletes such files.
constexpr std::string_view condensed_suffix = ".condensed";

bool is_omissible(const Entry& record, const Options& options) {
  return record.kind == EntryKind::no_op ||
         (record.kind == EntryKind::command && options.is_omissible != nullptr &&
          options.is_omissible(record.payload));
}

RecordReader make_reader(std::string_view file_bytes, const Segment& segment) {
  return {file_bytes.substr(std::min(segment_header_bytes, file_bytes.size())),
          segment_header_bytes, segment.header.salt, segment.get_first_index()};
}

Result<std::string> read_slice_bytes(FileSystem& file_system, const SegmentSlice& slice) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(slice.path, OpenMode::read_only));
  return file->read_at(slice.begin_offset, slice.end_offset - slice.begin_offset);
}

Error describe_damage(const SegmentSlice& slice, LogIndex index) {
  return make_error(ErrorCode::corruption, "{} has no valid record of index {}", slice.path, index);
}

}  // namespace

std::string Segment::get_path(const std::string& directory) const {
  return fmt::format("{}/{:020}{}", directory, get_first_index(),
                     is_condensed ? condensed_suffix : segment_suffix);
}

void Segment::add_record(std::uint64_t offset, const Entry& record, const Options& options) {
  ++last_index;
  if (seek_points.empty()) first_time = record.position.time;
  // The padding before the record counts too.
  if (is_omissible(record, options)) omissible_bytes += offset - end_offset + record.payload.size();
  if (seek_points.empty() || offset >= seek_points.back().offset + seek_interval_bytes) {
    seek_points.push_back({last_index, offset});
  }
  end_offset = offset + get_record_size(record);
  file_bytes = std::max(file_bytes, end_offset);
}

SegmentSlice Segment::get_slice(const std::string& directory, LogIndex index,
                                std::size_t max_bytes) const {
  const auto next = std::ranges::upper_bound(seek_points, index, {}, &SeekPoint::index);
  const SeekPoint& begin = *(next - 1);
  const auto end = std::find_if(next, seek_points.end(), [&](const SeekPoint& point) {
    return point.offset - begin.offset >= max_bytes;
  });
  return {get_path(directory), header.salt, begin.index, begin.offset,
          end == seek_points.end() ? end_offset : end->offset};
}

bool is_segment_name(std::string_view name) { return name.ends_with(segment_suffix); }

bool is_condensed_segment_name(std::string_view name) { return name.ends_with(condensed_suffix); }

Result<Segment> load_segment(FileSystem& file_system, const std::string& directory,
                             const Segment& segment, const Options& options) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, segment.get_path(directory)));
  Segment loaded(segment.header);
  loaded.is_condensed = segment.is_condensed;
  RecordReader reader = make_reader(bytes, segment);
  while (const std::optional<Entry> record = reader.read_record())
    loaded.add_record(reader.get_end_offset() - get_record_size(*record), *record, options);
  return loaded;
}

Result<Segment> condense_segment(FileSystem& file_system, const std::string& directory,
                                 const Segment& segment, const Options& options) {
  const std::string source_path = segment.get_path(directory);
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, source_path));
  Segment condensed(segment.header);
  condensed.is_condensed = true;
  std::string output = encode_segment_header(segment.header);
  RecordReader reader = make_reader(bytes, segment);
  while (condensed.last_index < segment.last_index) {
    std::optional<Entry> record = reader.read_record();
    if (!record) return describe_damage({source_path}, condensed.last_index + 1);
    if (is_omissible(*record, options)) record = Entry{record->position, EntryKind::no_op};
    condensed.add_record(output.size(), *record, options);
    append_record(output, *record, segment.header.salt);
  }
  const std::string path = condensed.get_path(directory);
  const auto write_copy = [&]() -> Status {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::read_write));
    RETURN_IF_ERROR(file->write_at(0, output));
    RETURN_IF_ERROR(file->sync());
    return file_system.sync_directory(directory);
  };
  if (Status written = write_copy(); !written.ok()) {
    // The next start deletes what remains.
    std::ignore = file_system.remove_path(path);
    return std::move(written).error();
  }
  return condensed;
}

Result<std::vector<EntryPointer>> read_slice(FileSystem& file_system, const SegmentSlice& slice,
                                             LogIndex first_index, LogIndex last_index,
                                             std::size_t max_bytes) {
  ASSIGN_OR_RETURN(const std::string bytes, read_slice_bytes(file_system, slice));
  RecordReader reader(bytes, slice.begin_offset, slice.salt, slice.first_index);
  std::vector<EntryPointer> entries;
  std::size_t total_bytes = 0;
  while (const std::optional<Entry> record = reader.read_record()) {
    if (record->position.index < first_index) continue;
    entries.push_back(make_entry(record->position, record->kind, std::string(record->payload)));
    total_bytes += get_record_size(*record);
    if (record->position.index == last_index || total_bytes >= max_bytes) break;
  }
  if (entries.empty()) return describe_damage(slice, first_index);
  return entries;
}

Status truncate_segment(FileSystem& file_system, const std::string& directory, Segment& segment,
                        LogIndex index) {
  const SegmentSlice slice = segment.get_slice(directory, index - 1, 0);
  ASSIGN_OR_RETURN(const std::string bytes, read_slice_bytes(file_system, slice));
  RecordReader reader(bytes, slice.begin_offset, slice.salt, slice.first_index);
  for (LogIndex kept = slice.first_index; kept < index; ++kept) {
    if (!reader.read_record()) return describe_damage(slice, kept);
  }
  segment.last_index = index - 1;
  segment.end_offset = segment.file_bytes = reader.get_end_offset();
  segment.omissible_bytes = std::min(segment.omissible_bytes, segment.file_bytes);
  std::erase_if(segment.seek_points, [index](const auto& point) { return point.index >= index; });
  return truncate_file(file_system, slice.path, segment.end_offset);
}

Status truncate_file(FileSystem& file_system, const std::string& path, std::uint64_t size) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::read_write));
  RETURN_IF_ERROR(file->truncate(size));
  return file->sync();
}

std::string& AlignedBuffer::reset(std::size_t size) {
  if (storage_.capacity() > retained_buffer_bytes) std::string().swap(storage_);
  storage_.clear();
  storage_.reserve(align_to_block(size) + direct_io_alignment);
  const auto address = reinterpret_cast<std::uintptr_t>(storage_.data());
  start_ = align_to_block(address) - address;
  storage_.resize(start_);
  return storage_;
}

void AlignedBuffer::pad_to_block() { storage_.resize(start_ + align_to_block(get_bytes().size())); }

Result<SynchronousFile> SynchronousFile::open(FileSystem& file_system, const std::string& path,
                                              bool use_direct_io) {
  if (use_direct_io) {
    auto file = file_system.open_file(path, OpenMode::direct_synchronous);
    if (file.ok()) return SynchronousFile(*std::move(file), true);
  }
  ASSIGN_OR_RETURN(auto file, file_system.open_file(path, OpenMode::read_write));
  return SynchronousFile(std::move(file), false);
}

Status SynchronousFile::write_at(std::uint64_t offset, std::string_view bytes) {
  RETURN_IF_ERROR(file_->write_at(offset, bytes));
  return is_direct_ ? Status() : file_->sync();
}

}  // namespace waybill::replication
