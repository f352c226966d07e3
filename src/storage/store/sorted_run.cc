#include "storage/store/sorted_run.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"

namespace waybill::storage {
namespace {

using FieldSize = std::uint16_t;

}  // namespace

void SortedRun::append_entry(std::string& bytes, const Entry& entry) {
  const auto& [key, value] = entry;
  CHECK(std::max(key.size(), value.size()) <= std::numeric_limits<FieldSize>::max(),
        "key_size={} or value_size={} is too large for a sorted run", key.size(), value.size());
  append_little_endian(bytes, std::uint32_t(key.size() | value.size() << 16));
  bytes.append(key).append(value);
}

SortedRun::Entry SortedRun::load_entry(const char* position) {
  const std::size_t key_size = load_little_endian<FieldSize>(position);
  const std::size_t value_size = load_little_endian<FieldSize>(position + sizeof(FieldSize));
  position += header_bytes;
  return {{position, key_size}, {position + key_size, value_size}};
}

bool SortedRun::is_well_formed(std::string_view bytes) {
  std::string_view previous_key;
  do {
    if (bytes.size() < header_bytes) return false;
    const Entry entry = load_entry(bytes.data());
    if (bytes.size() < get_encoded_size(entry) || entry.key <= previous_key) return false;
    previous_key = entry.key;
    bytes.remove_prefix(get_encoded_size(entry));
  } while (!bytes.empty());
  return true;
}

SortedRun::SortedRun(Value bytes) : bytes_(std::move(bytes)) {
  for (std::size_t offset = 0; offset < bytes_->size();
       offset += get_encoded_size(load_entry(bytes_->data() + offset))) {
    offsets_.push_back(std::uint32_t(offset));
  }
  offsets_.shrink_to_fit();
}

KeyRange SortedRun::get_range() const {
  return {std::string(get_first_key()), std::string(get_last_key()) + '\0'};
}

std::size_t SortedRun::find_lower_bound(std::string_view key) const {
  const auto is_before = [&](std::uint32_t offset) {
    return load_entry(bytes_->data() + offset).key < key;
  };
  return std::size_t(std::ranges::partition_point(offsets_, is_before) - offsets_.begin());
}

std::size_t SortedRun::get_allocated_bytes() const {
  return sizeof(*this) + bytes_->capacity() + offsets_.capacity() * sizeof(std::uint32_t);
}

}  // namespace waybill::storage
