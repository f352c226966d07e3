#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "storage/types.h"

namespace waybill::storage {

struct MemtableRecord {
  std::string_view get_key() const { return {key.data(), key.size()}; }

  absl::InlinedVector<char, 56> key;
  // Null removes the key.
  Value value;
};

// Records in key order. A search reads nine adjacent cache lines, and only records whose first
// bytes after the page's common prefix equal the key's. See journal/storage_cache.md.
class MemtablePage {
 public:
  using RecordPointer = std::shared_ptr<MemtableRecord>;
  struct SearchResult {
    // Of the first record that is not below the key.
    std::size_t offset = 0;
    bool is_equal = false;
  };
  static constexpr std::size_t capacity = 64;

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const MemtableRecord& operator[](std::size_t offset) const { return *get_pointer(offset); }
  const MemtableRecord& back() const { return (*this)[size_ - 1]; }

  // Starts to load what find_lower_bound reads.
  void prefetch_slots() const;
  SearchResult find_lower_bound(std::string_view key) const;

  // Requires size() < capacity, and `offset` from find_lower_bound of a new key.
  void insert_record(std::size_t offset, RecordPointer record);
  // Requires an equal key.
  void replace_record(std::size_t offset, RecordPointer record) {
    records_[slots_[offset] & index_mask] = std::move(record);
  }
  // Moves the records in [first, last) to a new page.
  MemtablePage extract_records(std::size_t first, std::size_t last);

 private:
  static constexpr std::uint64_t index_mask = 0xff;

  const RecordPointer& get_pointer(std::size_t offset) const {
    return records_[slots_[offset] & index_mask];
  }
  std::string_view get_prefix() const { return {prefix_.data(), prefix_.size()}; }
  // Returns a slot without its index. `key` starts with the prefix.
  std::uint64_t make_head(std::string_view key) const;
  // Sets the prefix to that of the first and the last key, and the slots' heads to match.
  void recompute_prefix();

  std::size_t size_ = 0;
  // Every key starts with it.
  absl::InlinedVector<char, 48> prefix_;
  // In key order: the 7 key bytes after the prefix, zero-padded and big-endian, then an index into
  // records_.
  std::array<std::uint64_t, capacity> slots_{};
  // The first size_ are in use, in any order.
  std::array<RecordPointer, capacity> records_;
};

}  // namespace waybill::storage
