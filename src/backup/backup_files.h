#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "backup/manifest.pb.h"
#include "runtime/file_system.h"

// The files of a backup directory. Every function blocks.
namespace waybill::backup {

// Fails if the directory exists and is not empty.
Status create_empty_directory(FileSystem& file_system, const std::string& directory);

Status write_manifest(FileSystem& file_system, const std::string& directory,
                      const Manifest& manifest);
// Fails with not_found, corruption or unsupported_format.
Result<Manifest> read_manifest(FileSystem& file_system, const std::string& directory);

class DocumentWriter {
 public:
  // `summary` has its name.
  static Result<DocumentWriter> create(FileSystem& file_system, const std::string& directory,
                                       DocumentFile summary);

  Status append_documents(const std::vector<std::string_view>& documents);
  Status sync() { return file_->sync(); }
  const DocumentFile& get_summary() const { return summary_; }

 private:
  DocumentWriter(std::unique_ptr<File> file, DocumentFile summary)
      : file_(std::move(file)), summary_(std::move(summary)) {}

  std::unique_ptr<File> file_;
  DocumentFile summary_;
};

class DocumentReader {
 public:
  static Result<DocumentReader> open(FileSystem& file_system, const std::string& directory,
                                     const DocumentFile& expected);

  // Returns the next valid BSON documents, about 1 MiB of them. Returns none at the end of the
  // file, but fails there with `corruption` unless the file matches its summary.
  Result<std::vector<std::string>> read_documents();

 private:
  DocumentReader(std::unique_ptr<File> file, DocumentFile expected)
      : file_(std::move(file)), expected_(std::move(expected)) {}

  Error describe_damage(std::string_view reason) const;

  std::unique_ptr<File> file_;
  DocumentFile expected_;
  DocumentFile actual_;
};

}  // namespace waybill::backup
