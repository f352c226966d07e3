#include "backup/backup_files.h"

#include "base/bytes.h"
#include "document/validation.h"

namespace waybill::backup {
namespace {

// The manifest file is checksum:8 format_version:8 Manifest. The checksum covers the rest.
constexpr std::uint64_t format_version = 1;
constexpr std::size_t checksum_bytes = 8;
constexpr std::size_t manifest_header_bytes = 16;
constexpr std::size_t transfer_bytes = mebibyte;
constexpr std::size_t max_stored_document_bytes = 17 * mebibyte;

std::string get_manifest_path(const std::string& directory) { return directory + "/manifest"; }

void add_document(DocumentFile& summary, std::string_view document) {
  summary.set_size(summary.size() + document.size());
  summary.set_document_count(summary.document_count() + 1);
  summary.set_checksum(compute_checksum(document, summary.checksum()));
}

}  // namespace

Result<std::unique_ptr<DirectoryClaim>> DirectoryClaim::acquire(FileSystem& file_system,
                                                                const std::string& directory,
                                                                std::uint64_t nonce) {
  const auto require_file_count = [&](std::size_t count) -> Status {
    ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
    if (names.size() == count) return {};
    return make_error(ErrorCode::invalid_options, "the output directory {} is not empty",
                      directory);
  };
  RETURN_IF_ERROR(file_system.create_directories(directory));
  RETURN_IF_ERROR(require_file_count(0));
  std::unique_ptr<DirectoryClaim> claim(
      new DirectoryClaim(file_system, fmt::format("{}/claim-{:016x}", directory, nonce)));
  RETURN_IF_ERROR(file_system.open_file(claim->path_, OpenMode::read_write));
  // Of two concurrent callers, at least one sees the other's claim.
  RETURN_IF_ERROR(require_file_count(1));
  return claim;
}

Status write_manifest(FileSystem& file_system, const std::string& directory,
                      const Manifest& manifest) {
  std::string bytes(checksum_bytes, '\0');
  append_little_endian(bytes, format_version);
  manifest.AppendToString(&bytes);
  store_little_endian(bytes.data(),
                      compute_checksum(std::string_view(bytes).substr(checksum_bytes)));
  // The document files must have durable names before the manifest refers to them.
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  RETURN_IF_ERROR(replace_file(file_system, get_manifest_path(directory), bytes));
  RETURN_IF_ERROR(read_manifest(file_system, directory));
  return {};
}

Result<Manifest> read_manifest(FileSystem& file_system, const std::string& directory) {
  const std::string path = get_manifest_path(directory);
  Result<std::string> content = read_file(file_system, path);
  if (!content.ok() && content.error().code == ErrorCode::not_found) {
    return make_error(ErrorCode::not_found, "{} is not a complete backup: it has no manifest",
                      directory);
  }
  ASSIGN_OR_RETURN(const std::string bytes, std::move(content));
  if (bytes.size() < manifest_header_bytes ||
      load_little_endian<std::uint64_t>(bytes.data()) !=
          compute_checksum(std::string_view(bytes).substr(checksum_bytes))) {
    return make_error(ErrorCode::corruption, "{} is damaged: checksum mismatch", path);
  }
  const auto version = load_little_endian<std::uint64_t>(bytes.data() + checksum_bytes);
  if (version != format_version) {
    return make_error(ErrorCode::unsupported_format,
                      "the backup has format version {}, but this release reads {}", version,
                      format_version);
  }
  Manifest manifest;
  if (!manifest.ParseFromString(bytes.substr(manifest_header_bytes))) {
    return make_error(ErrorCode::corruption, "{} is malformed", path);
  }
  return manifest;
}

Result<DocumentWriter> DocumentWriter::create(FileSystem& file_system, const std::string& directory,
                                              DocumentFile summary) {
  ASSIGN_OR_RETURN(auto file,
                   file_system.open_file(directory + "/" + summary.name(), OpenMode::read_write));
  return DocumentWriter(std::move(file), std::move(summary));
}

Status DocumentWriter::append_documents(const std::vector<std::string_view>& documents) {
  const std::uint64_t offset = summary_.size();
  std::string bytes;
  for (const std::string_view document : documents) {
    bytes.append(document);
    add_document(summary_, document);
  }
  // One sync of the whole file would queue all of it on the disk, ahead of the log writes of any
  // member that shares the disk.
  for (std::size_t position = 0; position < bytes.size(); position += transfer_bytes) {
    RETURN_IF_ERROR(file_->write_at(offset + position,
                                    std::string_view(bytes).substr(position, transfer_bytes)));
    RETURN_IF_ERROR(file_->sync());
  }
  return {};
}

Result<DocumentReader> DocumentReader::open(FileSystem& file_system, const std::string& directory,
                                            const DocumentFile& expected) {
  if (expected.name().find('/') != std::string::npos) {
    return make_error(ErrorCode::corruption, "invalid file name '{}' in the manifest",
                      expected.name());
  }
  ASSIGN_OR_RETURN(auto file,
                   file_system.open_file(directory + "/" + expected.name(), OpenMode::read_only));
  return DocumentReader(std::move(file), expected);
}

Result<std::vector<std::string>> DocumentReader::read_documents() {
  ASSIGN_OR_RETURN(std::string bytes, file_->read_at(actual_.size(), transfer_bytes));
  std::vector<std::string> documents;
  if (bytes.empty()) {
    if (actual_.size() != expected_.size()) return describe_damage("wrong size");
    if (actual_.checksum() != expected_.checksum()) return describe_damage("checksum mismatch");
    return documents;
  }
  const auto get_size = [](std::string_view rest) -> std::size_t {
    return rest.size() < sizeof(std::uint32_t) ? SIZE_MAX
                                               : load_little_endian<std::uint32_t>(rest.data());
  };
  if (get_size(bytes) > bytes.size() && get_size(bytes) <= max_stored_document_bytes) {
    ASSIGN_OR_RETURN(bytes, file_->read_at(actual_.size(), get_size(bytes)));
  }
  for (std::string_view rest = bytes; get_size(rest) <= rest.size();) {
    const std::string_view document = rest.substr(0, get_size(rest));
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
  return make_error(ErrorCode::corruption, "{} is damaged at or before offset {}: {}",
                    expected_.name(), actual_.size(), reason);
}

}  // namespace waybill::backup
