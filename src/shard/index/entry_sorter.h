#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "storage/store/sorted_run.h"

namespace waybill::shard {

// Sorts the entries of an index build in memory. Use: add entries, sort them, then take them all.
class EntrySorter {
 public:
  using Entry = storage::SortedRun::Entry;

  bool empty() const { return next_index_ == references_.size(); }
  std::size_t get_byte_count() const { return bytes_.size(); }

  void add_entry(const Entry& entry);
  void sort_entries();
  // Returns the least remaining entry, which is valid until the next add_entry. Requires !empty().
  Entry take_entry();

 private:
  struct Reference {
    // Twelve bytes of the key, zero-padded, as big-endian integers. Comparisons read only these,
    // so they cause no cache miss on the keys.
    std::uint64_t high_bytes = 0;
    std::uint32_t low_bytes = 0;
    std::uint32_t offset = 0;
  };

  Entry get_entry(const Reference& reference) const {
    return storage::SortedRun::load_entry(bytes_.data() + reference.offset);
  }
  // Requires that the keys have the same first `equal_size` bytes.
  void sort_references(std::span<Reference> references, std::size_t equal_size);

  std::string bytes_;
  std::vector<Reference> references_;
  std::size_t next_index_ = 0;
};

}  // namespace waybill::shard
