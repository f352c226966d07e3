#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "storage/values/scan_readahead.h"
#include "storage/values/value_directory.h"

namespace waybill::storage {

// One document has little repetition of its own, so LZ4 finds its matches in other documents.
struct Dictionary {
  FileNumber number = 0;
  std::string bytes;
};

// Stored. A relocation takes values to the same tier or to a later one.
enum class FileTier : std::uint8_t {
  // Of a write-back.
  hot,
  // Its values have outlived those that were written beside them.
  cold,
  // Of a merge of many files in key order, so its keys are near one another.
  merged,
};

struct ValueFileProperties {
  ValueFileId id;
  std::uint32_t file_bytes = 0;
  std::uint32_t record_count = 0;
  // Before compression.
  std::uint32_t index_bytes = 0;
  FileTier tier = FileTier::hot;
};

// A complete, synced file that is open for reading.
struct ValueFile : ValueFileProperties {
  // Fails with ErrorCode::corruption if the file is missing or has another size. Blocks.
  static Result<std::shared_ptr<const ValueFile>> open(
      const ValueDirectory& directory, const ValueFileProperties& properties,
      std::shared_ptr<const Dictionary> dictionary);

  Status decode_value(std::string_view record, const ValuePointer& pointer, std::string_view key,
                      std::string& value) const {
    return decode_record(record, {id, pointer.offset, key},
                         dictionary ? std::string_view(dictionary->bytes) : "", value);
  }
  // Returns the bytes for decode_sized_keys. Blocks.
  Result<std::string> read_index(const ValueDirectory& directory) const;

  // May be null.
  std::shared_ptr<const Dictionary> dictionary;
  std::unique_ptr<File> file;
  mutable ScanReadahead readahead{};
};

// Reads all of a file from the disk, and verifies its checksums. Blocks.
Status verify_value_file(const ValueDirectory& directory, const ValueFileId& id);

}  // namespace waybill::storage
