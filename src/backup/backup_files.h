#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "backup/manifest.pb.h"
#include "runtime/file_system.h"

// The files of a backup directory. Every function blocks.
namespace waybill::backup {

// The process that writes a directory locks this file in it.
inline constexpr std::string_view lock_file_name = "lock";

// The manifest of a backup that is being written, as far as its files are durable.
inline std::string get_progress_path(const std::string& directory) {
  return directory + "/progress";
}

inline std::string get_roll_forward_progress_path(const std::string& directory) {
  return directory + "/roll-forward-progress";
}

// Creates the directory. Fails if it holds more than the lock file.
Status create_empty_directory(FileSystem& file_system, const std::string& directory);

// Durably replaces the file by `message` with a checksum and a format version.
Status write_record(FileSystem& file_system, const std::string& path,
                    const google::protobuf::MessageLite& message, bool is_compressed = true);
// Fails with not_found, corruption or unsupported_format.
Status read_record(FileSystem& file_system, const std::string& path,
                   google::protobuf::MessageLite& message);

// Also reads the manifest back.
Status write_manifest(FileSystem& file_system, const std::string& directory,
                      const Manifest& manifest);
// Fails as read_record does.
Result<Manifest> read_manifest(FileSystem& file_system, const std::string& directory);

// Returns the name for a file of `manifest`. Until finalize-upgrade has given the cluster its
// identifier, files are not compressed, so that release 0.2.0 can restore them.
std::string make_file_name(const Manifest& manifest, std::string_view stem);

class DocumentWriter {
 public:
  // Continues the file after what `summary` describes, which for a new file is only its name.
  static Result<DocumentWriter> open(FileSystem& file_system, const std::string& directory,
                                     DocumentFile summary);

  // The documents are durable on success.
  Status append_documents(std::span<const std::string_view> documents);
  const DocumentFile& get_summary() const { return summary_; }

 private:
  DocumentWriter(std::unique_ptr<File> file, DocumentFile summary)
      : file_(std::move(file)), summary_(std::move(summary)) {}

  Status write_batch(std::string bytes);

  std::unique_ptr<File> file_;
  DocumentFile summary_;
};

class DocumentReader {
 public:
  static Result<DocumentReader> open(FileSystem& file_system, const std::string& directory,
                                     const DocumentFile& expected);

  // Returns the next valid BSON documents, about 1 MiB of them. Returns none at the end of the
  // file, but fails there with `corruption` unless the file matches its summary. With
  // batch_checksums, it returns no document that it has not verified.
  Result<std::vector<std::string>> read_documents();
  // Describes what has been read, with its batch_checksums.
  const DocumentFile& get_summary() const { return actual_; }

 private:
  DocumentReader(std::unique_ptr<File> file, DocumentFile expected)
      : file_(std::move(file)), expected_(std::move(expected)) {}

  // These return no bytes at the end of the file.
  Result<std::string> read_plain_batch();
  Result<std::string> read_compressed_batch();
  Error describe_damage(std::string_view reason) const;

  std::unique_ptr<File> file_;
  DocumentFile expected_;
  DocumentFile actual_;
  // The bytes of the file from actual_.stored_size() on that have been read.
  std::string buffer_;
};

}  // namespace waybill::backup
