#pragma once

#include <array>
#include <memory>
#include <string_view>

namespace waybill::storage {

// A key that needs no allocation unless it is unusually long, unlike a std::string.
class InlineKey {
 public:
  // The concatenation of `prefix` and `suffix`.
  explicit InlineKey(std::string_view prefix, std::string_view suffix = {})
      : size_(prefix.size() + suffix.size()) {
    char* target = inline_bytes_.data();
    if (size_ > inline_bytes_.size()) [[unlikely]] {
      heap_bytes_ = std::make_shared_for_overwrite<char[]>(size_);
      target = heap_bytes_.get();
    }
    suffix.copy(target + prefix.copy(target, prefix.size()), suffix.size());
  }

  operator std::string_view() const {
    return {heap_bytes_ ? heap_bytes_.get() : inline_bytes_.data(), size_};
  }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  std::size_t size_;
  // Null unless the key exceeds inline_bytes_. Copies share it.
  std::shared_ptr<char[]> heap_bytes_;
  std::array<char, 56> inline_bytes_{};
};

}  // namespace waybill::storage
