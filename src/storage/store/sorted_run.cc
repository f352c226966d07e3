#include "storage/store/sorted_run.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"

namespace waybill::storage {
namespace {

using FieldSize = std::uint16_t;

// Removes the dictionary from the bytes of a compressed run.
std::optional<std::string_view> consume_dictionary(std::string_view& bytes) {
  if (bytes.size() < sizeof(FieldSize)) return std::nullopt;
  const std::size_t size = load_little_endian<FieldSize>(bytes.data());
  if (bytes.size() < sizeof(FieldSize) + size) return std::nullopt;
  const std::string_view dictionary = bytes.substr(sizeof(FieldSize), size);
  bytes.remove_prefix(sizeof(FieldSize) + size);
  return dictionary;
}

bool is_valid_compressed_value(std::string_view stored) {
  if (stored.size() <= sizeof(FieldSize)) return false;
  const std::size_t value_bytes = load_little_endian<FieldSize>(stored.data());
  const std::size_t block_bytes = stored.size() - sizeof(FieldSize);
  return block_bytes == value_bytes ||
         (block_bytes < value_bytes && value_bytes >= Compression::min_value_bytes);
}

}  // namespace

Value SortedRun::Entry::copy_value() const {
  if (is_removal()) return nullptr;
  if (!compression.is_compressed()) return make_value(std::string(value));
  std::string buffer;
  compression.decode_value(value, buffer);
  return make_value(std::move(buffer));
}

void SortedRun::append_entry(std::string& bytes, const Entry& entry) {
  const std::string_view key = entry.key;
  const std::string_view value = entry.value;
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

bool SortedRun::is_well_formed(std::string_view bytes, Format format) {
  if (format == Format::compressed && !consume_dictionary(bytes)) return false;
  std::string_view previous_key;
  do {
    if (bytes.size() < header_bytes) return false;
    const Entry entry = load_entry(bytes.data());
    if (bytes.size() < get_encoded_size(entry) || entry.key <= previous_key) return false;
    if (format == Format::compressed && !is_valid_compressed_value(entry.value)) return false;
    previous_key = entry.key;
    bytes.remove_prefix(get_encoded_size(entry));
  } while (!bytes.empty());
  return true;
}

SortedRun::SortedRun(Value bytes, Format format) : bytes_(std::move(bytes)), format_(format) {
  std::string_view entries = *bytes_;
  if (format == Format::compressed) dictionary_ = consume_dictionary(entries).value();
  for (std::size_t offset = bytes_->size() - entries.size(); offset < bytes_->size();
       offset += get_encoded_size(load_entry(bytes_->data() + offset))) {
    offsets_.push_back(std::uint32_t(offset));
  }
  offsets_.shrink_to_fit();
}

SortedRun::Entry SortedRun::operator[](std::size_t index) const {
  Entry entry = load_entry(bytes_->data() + offsets_[index]);
  if (format_ == Format::plain) return entry;
  const std::uint32_t value_bytes = load_little_endian<FieldSize>(entry.value.data());
  entry.value.remove_prefix(sizeof(FieldSize));
  if (entry.value.size() < value_bytes) entry.compression = {&dictionary_, value_bytes};
  return entry;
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

CompressedRunWriter::CompressedRunWriter(std::string_view dictionary, std::size_t min_value_bytes)
    : dictionary_(dictionary),
      min_value_bytes_(std::max(min_value_bytes, Compression::min_value_bytes)),
      encoder_(dictionary) {
  CHECK(dictionary.size() <= SortedRun::max_field_bytes, "a dictionary has {} bytes",
        dictionary.size());
}

void CompressedRunWriter::add_entry(std::string_view key, std::string_view value) {
  CHECK(!value.empty() && value.size() <= SortedRun::max_field_bytes,
        "value_size={} is invalid in a compressed run", value.size());
  if (bytes_.empty()) {
    append_little_endian(bytes_, FieldSize(dictionary_.size()));
    bytes_.append(dictionary_);
  }
  buffer_.resize(std::max(buffer_.size(),
                          sizeof(FieldSize) + Lz4Encoder::bound_compressed_bytes(value.size())));
  store_little_endian(buffer_.data(), FieldSize(value.size()));
  char* const block = &buffer_[sizeof(FieldSize)];
  std::size_t block_bytes =
      value.size() >= min_value_bytes_ ? encoder_.compress_value(value, block) : value.size();
  if (block_bytes >= value.size()) block_bytes = value.copy(block, value.size());
  SortedRun::append_entry(bytes_, {key, {buffer_.data(), sizeof(FieldSize) + block_bytes}});
}

}  // namespace waybill::storage
