#include "backup/backup_files.h"

#include "backup/compression.h"
#include "backup/required_version.h"
#include "base/bytes.h"
#include "document/validation.h"

namespace waybill::backup {
namespace {

// A record is checksum:8 format_version:8 message. The checksum covers the rest.
constexpr std::uint64_t plain_format_version = 1;
constexpr std::uint64_t compressed_format_version = 2;
constexpr std::size_t checksum_bytes = 8;
constexpr std::size_t record_header_bytes = 16;
constexpr std::size_t transfer_bytes = mebibyte;
constexpr std::size_t max_stored_document_bytes = 17 * mebibyte;
constexpr std::size_t max_frame_bytes = max_stored_document_bytes + mebibyte;

std::string get_manifest_path(const std::string& directory) { return directory + "/manifest"; }

bool has_compressed_files(const Manifest& manifest) { return !manifest.cluster_uuid().empty(); }
bool is_compressed_file(const DocumentFile& file) { return file.name().ends_with(".zst"); }

// Returns SIZE_MAX if `bytes` ends within the length field.
std::size_t get_document_size(std::string_view bytes) {
  return bytes.size() < sizeof(std::uint32_t) ? SIZE_MAX
                                              : load_little_endian<std::uint32_t>(bytes.data());
}

Result<std::unique_ptr<File>> open_document_file(FileSystem& file_system,
                                                 const std::string& directory,
                                                 const DocumentFile& file, OpenMode mode) {
  if (file.name().find('/') != std::string::npos) {
    return make_error(ErrorCode::corruption, "invalid file name '{}' in the manifest", file.name());
  }
  return file_system.open_file(directory + "/" + file.name(), mode);
}

void add_document(DocumentFile& summary, std::string_view document) {
  summary.set_size(summary.size() + document.size());
  summary.set_document_count(summary.document_count() + 1);
  summary.set_checksum(compute_checksum(document, summary.checksum()));
}

}  // namespace

Status create_empty_directory(FileSystem& file_system, const std::string& directory) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(std::vector<std::string> names, file_system.list_directory(directory));
  std::erase(names, lock_file_name);
  // What replace_file leaves if the first record of the progress is interrupted.
  std::erase_if(names, [](std::string_view name) { return name.ends_with("progress.tmp"); });
  if (names.empty()) return {};
  const auto has_file = [&](const std::string& path) {
    return std::ranges::count(names, path.substr(directory.size() + 1)) > 0;
  };
  return make_error(ErrorCode::invalid_options, "the output directory {} is not empty{}", directory,
                    has_file(get_progress_path(directory))
                        ? "; 'waybill backup --resume' continues the backup in it"
                    : has_file(get_roll_forward_progress_path(directory))
                        ? "; 'waybill roll-forward --resume' continues the roll-forward in it"
                        : "");
}

Status write_record(FileSystem& file_system, const std::string& path,
                    const google::protobuf::MessageLite& message, bool is_compressed) {
  std::string bytes(checksum_bytes, '\0');
  append_little_endian(bytes, is_compressed ? compressed_format_version : plain_format_version);
  message.AppendToString(&bytes);
  store_little_endian(bytes.data(),
                      compute_checksum(std::string_view(bytes).substr(checksum_bytes)));
  return replace_file(file_system, path, bytes);
}

Status read_record(FileSystem& file_system, const std::string& path,
                   google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, path));
  if (bytes.size() < record_header_bytes ||
      load_little_endian<std::uint64_t>(bytes.data()) !=
          compute_checksum(std::string_view(bytes).substr(checksum_bytes))) {
    return make_error(ErrorCode::corruption, "{} is damaged: checksum mismatch", path);
  }
  const auto version = load_little_endian<std::uint64_t>(bytes.data() + checksum_bytes);
  if (version != plain_format_version && version != compressed_format_version) {
    return make_error(ErrorCode::unsupported_format,
                      "the backup has format version {}, but this release reads up to {}", version,
                      compressed_format_version);
  }
  if (message.ParseFromString(bytes.substr(record_header_bytes))) return {};
  return make_error(ErrorCode::corruption, "{} is malformed", path);
}

Status write_manifest(FileSystem& file_system, const std::string& directory,
                      const Manifest& manifest) {
  // The document files must have durable names before the manifest refers to them.
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  // A roll-forward across finalize-upgrade has plain files, but may have later features.
  const bool requires_release_0_3 =
      has_compressed_files(manifest) || find_release_0_3_feature(manifest);
  RETURN_IF_ERROR(
      write_record(file_system, get_manifest_path(directory), manifest, requires_release_0_3));
  RETURN_IF_ERROR(read_manifest(file_system, directory));
  return {};
}

Result<Manifest> read_manifest(FileSystem& file_system, const std::string& directory) {
  Manifest manifest;
  const Status status = read_record(file_system, get_manifest_path(directory), manifest);
  if (status.ok()) return manifest;
  if (status.error().code != ErrorCode::not_found) return status.error();
  return make_error(ErrorCode::not_found, "{} is not a complete backup: it has no manifest",
                    directory);
}

std::string make_file_name(const Manifest& manifest, std::string_view stem) {
  return fmt::format("{}.bson{}", stem, has_compressed_files(manifest) ? ".zst" : "");
}

Result<DocumentWriter> DocumentWriter::open(FileSystem& file_system, const std::string& directory,
                                            DocumentFile summary) {
  ASSIGN_OR_RETURN(auto file,
                   open_document_file(file_system, directory, summary, OpenMode::read_write));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  if (size < summary.stored_size()) {
    return make_error(ErrorCode::corruption, "{} has {} bytes, but {} had been written",
                      summary.name(), size, summary.stored_size());
  }
  if (size > summary.stored_size()) {
    RETURN_IF_ERROR(file->truncate(summary.stored_size()));
    RETURN_IF_ERROR(file->sync());
  }
  return DocumentWriter(std::move(file), std::move(summary));
}

Status DocumentWriter::append_documents(std::span<const std::string_view> documents) {
  std::string batch;
  for (const std::string_view document : documents) {
    if (batch.size() + document.size() > transfer_bytes)
      RETURN_IF_ERROR(write_batch(std::exchange(batch, {})));
    batch.append(document);
    add_document(summary_, document);
  }
  return write_batch(std::move(batch));
}

Status DocumentWriter::write_batch(std::string bytes) {
  if (bytes.empty()) return {};
  if (is_compressed_file(summary_)) bytes = compress_frame(bytes);
  // One sync of the whole file would queue all of it on the disk, ahead of the log writes of any
  // member that shares the disk.
  for (std::size_t position = 0; position < bytes.size(); position += transfer_bytes) {
    RETURN_IF_ERROR(file_->write_at(summary_.stored_size() + position,
                                    std::string_view(bytes).substr(position, transfer_bytes)));
    RETURN_IF_ERROR(file_->sync());
  }
  summary_.set_stored_size(summary_.stored_size() + bytes.size());
  return {};
}

Result<DocumentReader> DocumentReader::open(FileSystem& file_system, const std::string& directory,
                                            const DocumentFile& expected) {
  ASSIGN_OR_RETURN(auto file,
                   open_document_file(file_system, directory, expected, OpenMode::read_only));
  return DocumentReader(std::move(file), expected);
}

Result<std::string> DocumentReader::read_plain_batch() {
  ASSIGN_OR_RETURN(std::string bytes, file_->read_at(actual_.size(), transfer_bytes));
  const std::size_t first_size = get_document_size(bytes);
  if (first_size <= bytes.size() || first_size > max_stored_document_bytes) return bytes;
  return file_->read_at(actual_.size(), first_size);
}

Result<std::string> DocumentReader::read_compressed_batch() {
  std::optional<std::size_t> frame_size;
  while (!(frame_size = find_frame_size(buffer_))) {
    ASSIGN_OR_RETURN(const std::string bytes,
                     file_->read_at(actual_.stored_size() + buffer_.size(), transfer_bytes));
    if (bytes.empty() && buffer_.empty()) return std::string();
    if (bytes.empty() || buffer_.size() > max_frame_bytes)
      return describe_damage("incomplete frame");
    buffer_ += bytes;
  }
  std::optional<std::string> batch =
      decompress_frame(std::string_view(buffer_).substr(0, *frame_size), max_frame_bytes);
  if (!batch || batch->empty()) return describe_damage("malformed frame");
  buffer_.erase(0, *frame_size);
  actual_.set_stored_size(actual_.stored_size() + *frame_size);
  return *std::move(batch);
}

Result<std::vector<std::string>> DocumentReader::read_documents() {
  ASSIGN_OR_RETURN(const std::string bytes,
                   is_compressed_file(expected_) ? read_compressed_batch() : read_plain_batch());
  std::vector<std::string> documents;
  if (bytes.empty()) {
    if (actual_.size() != expected_.size()) return describe_damage("wrong size");
    if (actual_.checksum() != expected_.checksum()) return describe_damage("checksum mismatch");
    return documents;
  }
  for (std::string_view rest = bytes; get_document_size(rest) <= rest.size();) {
    const std::string_view document = rest.substr(0, get_document_size(rest));
    if (!document::validate_document(document).ok()) return describe_damage("invalid BSON");
    documents.emplace_back(document);
    add_document(actual_, document);
    rest.remove_prefix(document.size());
  }
  if (documents.empty()) return describe_damage("incomplete document");
  const int batch_index = actual_.batch_checksums_size();
  actual_.add_batch_checksums(actual_.checksum());
  const auto& verified_checksums = expected_.batch_checksums();
  if (!verified_checksums.empty() && (batch_index >= verified_checksums.size() ||
                                      verified_checksums[batch_index] != actual_.checksum())) {
    return describe_damage("checksum mismatch");
  }
  return documents;
}

Error DocumentReader::describe_damage(std::string_view reason) const {
  return make_error(
      ErrorCode::corruption, "{} is damaged at or before offset {}: {}", expected_.name(),
      is_compressed_file(expected_) ? actual_.stored_size() + buffer_.size() : actual_.size(),
      reason);
}

}  // namespace waybill::backup
