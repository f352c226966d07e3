#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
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

inline SharedDictionary share_bytes(const std::shared_ptr<const Dictionary>& dictionary) {
  return dictionary ? SharedDictionary(dictionary, &dictionary->bytes) : nullptr;
}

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

// A file that was complete and synced. It opens on its first use, so a start opens none, and a
// missing or truncated one fails only the reads that need its bytes. Thread-safe.
class ValueFile : public ValueFileProperties {
 public:
  ValueFile(const ValueFileProperties& properties, std::shared_ptr<const Dictionary> dictionary)
      : ValueFileProperties(properties),
        dictionary_(std::move(dictionary)),
        dictionary_bytes_(share_bytes(dictionary_)) {}

  // Fails with ErrorCode::corruption if the file is missing. Blocks unless it is open.
  Result<File*> open_file(const ValueDirectory& directory) const;
  // Returns null unless open_file has succeeded. Does not block.
  File* find_open_file() const { return open_file_.load(std::memory_order_acquire); }
  // Fails with ErrorCode::corruption if the file is missing or has another size. Blocks.
  Status verify_size(const ValueDirectory& directory) const;

  Status decode_value(std::string_view record, const ValuePointer& pointer, std::string_view key,
                      std::string& value) const {
    return decode_record(record, {id, pointer.offset, key}, dictionary_bytes_, value);
  }
  // Returns the bytes for decode_sized_keys. Blocks.
  Result<std::string> read_index(const ValueDirectory& directory) const;

  // May be null.
  const std::shared_ptr<const Dictionary>& get_dictionary() const { return dictionary_; }
  ScanReadahead& get_readahead() const { return readahead_; }

 private:
  std::shared_ptr<const Dictionary> dictionary_;
  SharedDictionary dictionary_bytes_;
  // Guards file_.
  mutable std::mutex mutex_;
  mutable std::unique_ptr<File> file_;
  mutable std::atomic<File*> open_file_ = nullptr;
  mutable ScanReadahead readahead_;
};

// Reads all of a file from the disk, and verifies its checksums. Blocks.
Status verify_value_file(const ValueDirectory& directory, const ValueFileId& id);

}  // namespace waybill::storage
