#pragma once

#include <deque>

#include "replication/log/segment.h"

namespace waybill::replication {

// The newest entries of a log, in memory. Sizes are those of the encoded records.
class EntryCache {
 public:
  explicit EntryCache(LogIndex first_index) : first_index_(first_index) {}

  // One past the last index if the cache is empty.
  LogIndex get_first_index() const { return first_index_; }
  // Requires a cached index.
  const EntryPointer& get_entry(LogIndex index) const { return slots_[index - first_index_].entry; }
  std::uint64_t get_bytes() const { return end_offset_ - begin_offset_; }
  // Counts only cached entries. Requires `index` to be at most the last index.
  std::uint64_t get_bytes_after(LogIndex index) const {
    return index < first_index_ ? get_bytes()
                                : end_offset_ - slots_[index - first_index_].end_offset;
  }

  // When the first cached entry after `index` was appended. Requires such an entry.
  MonotonicTime get_append_time_after(LogIndex index) const {
    return slots_[std::max(index + 1, first_index_) - first_index_].append_time;
  }

  void append_entry(EntryPointer entry, MonotonicTime now) {
    end_offset_ += get_record_size(*entry);
    slots_.push_back({std::move(entry), end_offset_, now});
  }
  void evict_first() {
    begin_offset_ = slots_.front().end_offset;
    slots_.pop_front();
    ++first_index_;
  }
  void truncate_from(LogIndex index) {
    first_index_ = std::min(first_index_, index);
    slots_.resize(index - first_index_);
    end_offset_ = slots_.empty() ? begin_offset_ : slots_.back().end_offset;
  }

 private:
  struct Slot {
    EntryPointer entry;
    // The total size of this and all earlier entries.
    std::uint64_t end_offset = 0;
    MonotonicTime append_time;
  };

  LogIndex first_index_;
  std::deque<Slot> slots_;
  std::uint64_t begin_offset_ = 0;
  std::uint64_t end_offset_ = 0;
};

}  // namespace waybill::replication
