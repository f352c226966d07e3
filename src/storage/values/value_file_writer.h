#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/values/value_file.h"

namespace waybill::storage {

struct WrittenFile {
  std::shared_ptr<const ValueFile> file;
  // For decode_sized_keys: keys at equal distances in the records, which stand for all the bytes.
  std::string sample;
};

// Writes values to as many new files as they need. It syncs them, but not their directory. The
// methods block. After a failure, only remove_files may be called.
class ValueFileWriter {
 public:
  struct Options {
    // May be null.
    std::shared_ptr<const Dictionary> dictionary;
    FileTier tier = FileTier::hot;
    // Bypasses the page cache, if the file system allows that.
    bool is_direct = false;
    std::size_t write_bytes = value_burst_bytes;
  };

  ValueFileWriter(ValueDirectory& directory, Options options);

  // Keys must ascend. A compressed value must have this writer's dictionary. If `block` is set, it
  // gets a copy of what the record holds.
  Result<ValuePointer> add_value(std::string_view key, std::string_view value,
                                 const Compression& compression = {}, std::string* block = nullptr);
  const std::shared_ptr<const Dictionary>& get_dictionary() const { return options_.dictionary; }
  Status finish_file();
  // The finished files.
  const std::vector<WrittenFile>& get_files() const { return files_; }
  // Requires that no write of the key engine has named them. One that stays is deleted at the next
  // start.
  void remove_files();

 private:
  Status start_file();
  std::uint32_t get_offset() const { return std::uint32_t(written_bytes_ + buffer_.size()); }
  // Writes and removes the first `byte_count` bytes of buffer_.
  Status write_buffer(std::size_t byte_count);

  ValueDirectory& directory_;
  Options options_;
  Lz4Encoder encoder_;
  std::vector<WrittenFile> files_;
  // Of every file that may exist. The last is that of file_.
  std::vector<ValueFileId> ids_;
  // Null between files.
  std::unique_ptr<File> file_;
  std::uint64_t written_bytes_ = 0;
  std::string buffer_;
  AlignedMemory aligned_buffer_;
  std::string index_;
};

}  // namespace waybill::storage
