#include "router/read/scan_stream.h"

#include <algorithm>

namespace waybill::router {

void ScanBuffer::append_entry(Entry entry) {
  if (empty()) {
    entries_.clear();
    first_index_ = 0;
  }
  bytes_ += get_entry_bytes(entry);
  entries_.push_back(std::move(entry));
}

std::string ScanBuffer::take_first_document() {
  Entry& entry = entries_[first_index_++];
  bytes_ -= get_entry_bytes(entry);
  return std::move(entry.document);
}

void ScanBuffer::sort_entries(std::uint64_t limit) {
  std::ranges::stable_sort(entries_.begin() + static_cast<std::ptrdiff_t>(first_index_),
                           entries_.end(), {}, &Entry::sort_key);
  while (limit > 0 && size() > limit) {
    bytes_ -= get_entry_bytes(entries_.back());
    entries_.pop_back();
  }
}

}  // namespace waybill::router
