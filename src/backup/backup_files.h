#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "backup/manifest.pb.h"
#include "runtime/file_system.h"

// The files of a backup directory. Every function blocks.
namespace waybill::backup {

// The exclusive right to write a backup into a directory. It is a file, which destruction removes.
class DirectoryClaim {
 public:
  // Creates the directory. Fails if it holds anything, such as another claim. `nonce` is random.
  static Result<std::unique_ptr<DirectoryClaim>> acquire(FileSystem& file_system,
                                                         const std::string& directory,
                                                         std::uint64_t nonce);
  ~DirectoryClaim() { std::ignore = file_system_.remove_path(path_); }

 private:
  DirectoryClaim(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  FileSystem& file_system_;
  std::string path_;
};

// Also reads the manifest back.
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
  // file, but fails there with `corruption` unless the file matches its summary. With
  // batch_checksums, it returns no document that it has not verified.
  Result<std::vector<std::string>> read_documents();
  // Describes what has been read, with its batch_checksums.
  const DocumentFile& get_summary() const { return actual_; }

 private:
  DocumentReader(std::unique_ptr<File> file, DocumentFile expected)
      : file_(std::move(file)), expected_(std::move(expected)) {}

  Error describe_damage(std::string_view reason) const;

  std::unique_ptr<File> file_;
  DocumentFile expected_;
  DocumentFile actual_;
};

}  // namespace waybill::backup
