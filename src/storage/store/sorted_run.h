#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/lz4_codec.h"
#include "storage/types.h"

namespace waybill::storage {

// Immutable entries in ascending key order, packed in one buffer. See journal/secondary_indexes.md.
//
//   bytes = entry+
//   entry = key_size:u16 value_size:u16 key value     (little-endian)
//
// An empty value removes its key. A *compressed* run holds its values as a value file does, so a
// write-back only copies them. See journal/fast_moves.md.
//
//   bytes = dictionary_size:u16 dictionary entry+
//   value = size:u16, then the value or its shorter LZ4 block
class SortedRun {
 public:
  enum class Format : std::uint8_t { plain, compressed };

  struct Entry {
    std::string_view key;
    std::string_view value;
    Compression compression{};

    bool is_removal() const { return value.empty(); }
    // Decompresses it. Null for a removal.
    Value copy_value() const;
  };

  // Of a key, a value and a dictionary.
  static constexpr std::size_t max_field_bytes = UINT16_MAX - sizeof(std::uint16_t);

  // For a plain run.
  static void append_entry(std::string& bytes, const Entry& entry);
  static std::size_t get_encoded_size(const Entry& entry) {
    return header_bytes + entry.key.size() + entry.value.size();
  }
  // Requires that append_entry wrote an entry at `position`.
  static Entry load_entry(const char* position);
  // True if `bytes` holds at least one entry, and its keys are non-empty and strictly ascending.
  static bool is_well_formed(std::string_view bytes, Format format = Format::plain);

  // Requires is_well_formed(*bytes, format).
  explicit SortedRun(Value bytes, Format format = Format::plain);
  // Entries point to dictionary_.
  SortedRun(const SortedRun&) = delete;
  SortedRun& operator=(const SortedRun&) = delete;

  std::size_t size() const { return offsets_.size(); }
  Entry operator[](std::size_t index) const;
  std::string_view get_first_key() const { return (*this)[0].key; }
  std::string_view get_last_key() const { return (*this)[size() - 1].key; }
  // Returns the smallest range that holds every key.
  KeyRange get_range() const;
  // Returns the index of the first entry whose key is at least `key`, or size().
  std::size_t find_lower_bound(std::string_view key) const;
  std::size_t get_allocated_bytes() const;

 private:
  static constexpr std::size_t header_bytes = 4;

  Value bytes_;
  Format format_;
  std::string_view dictionary_;
  std::vector<std::uint32_t> offsets_;
};

// Builds compressed runs with one dictionary. For one thread.
class CompressedRunWriter {
 public:
  // `dictionary` outlives the writer. A value below `min_value_bytes` is not compressed.
  CompressedRunWriter(std::string_view dictionary, std::size_t min_value_bytes);

  // Keys must ascend within a run, and `value` is not empty.
  void add_entry(std::string_view key, std::string_view value);
  // Zero until the run has an entry.
  std::size_t get_byte_count() const { return bytes_.size(); }
  // Returns the run, and begins the next.
  std::string take_bytes() { return std::exchange(bytes_, {}); }

 private:
  std::string_view dictionary_;
  std::size_t min_value_bytes_;
  Lz4Encoder encoder_;
  std::string bytes_;
  std::string buffer_;
};

}  // namespace waybill::storage
