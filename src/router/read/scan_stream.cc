#include "router/read/scan_stream.h"

#include <algorithm>

#include "base/check.h"

namespace waybill::router {

void ScanBuffer::append_entry(Entry entry) {
  bytes_ += get_entry_bytes(entry);
  entries_.push_back(std::move(entry));
}

ScanBuffer::Entry ScanBuffer::take_first_entry() {
  CHECK(!empty(), "the buffer has no entry, and bytes={}", bytes_);
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  bytes_ -= get_entry_bytes(entry);
  return entry;
}

void ScanBuffer::sort_entries(std::uint64_t limit) {
  std::ranges::stable_sort(entries_, {}, &Entry::sort_key);
  while (limit > 0 && size() > limit) {
    bytes_ -= get_entry_bytes(entries_.back());
    entries_.pop_back();
  }
}

}  // namespace waybill::router
