#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storage/types.h"

namespace waybill::storage {

// Immutable entries in ascending key order, packed in one buffer. See journal/secondary_indexes.md.
//
//   bytes = entry+
//   entry = key_size:u16 value_size:u16 key value     (little-endian)
//
// An empty value removes its key.
class SortedRun {
 public:
  struct Entry {
    std::string_view key;
    std::string_view value;

    bool is_removal() const { return value.empty(); }
    // Null for a removal.
    Value copy_value() const { return is_removal() ? nullptr : make_value(std::string(value)); }
  };

  // Requires a key and a value of less than 64 KiB each.
  static void append_entry(std::string& bytes, const Entry& entry);
  static std::size_t get_encoded_size(const Entry& entry) {
    return header_bytes + entry.key.size() + entry.value.size();
  }
  // Requires that append_entry wrote an entry at `position`.
  static Entry load_entry(const char* position);
  // True if `bytes` holds at least one entry, and its keys are non-empty and strictly ascending.
  static bool is_well_formed(std::string_view bytes);

  // Requires is_well_formed(*bytes).
  explicit SortedRun(Value bytes);

  std::size_t size() const { return offsets_.size(); }
  Entry operator[](std::size_t index) const { return load_entry(bytes_->data() + offsets_[index]); }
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
  std::vector<std::uint32_t> offsets_;
};

}  // namespace waybill::storage
