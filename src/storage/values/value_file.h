#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "storage/values/value_directory.h"

namespace waybill::storage {

// One document has little repetition of its own, so LZ4 finds its matches in other documents.
struct Dictionary {
  FileNumber number = 0;
  std::string bytes;
};

struct ValueFileProperties {
  ValueFileId id;
  std::uint32_t file_bytes = 0;
  std::uint32_t record_count = 0;
  // Before compression.
  std::uint32_t index_bytes = 0;
  // A relocation wrote it, so its values have outlived those that were written beside them.
  bool is_cold = false;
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
};

// Reads all of a file from the disk, and verifies its checksums. Blocks.
Status verify_value_file(const ValueDirectory& directory, const ValueFileId& id);

}  // namespace waybill::storage
