#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

namespace waybill {

// Received bytes. Unlike a std::string, it lends its spare capacity without zeroing it.
class InputBuffer {
 public:
  InputBuffer() = default;
  InputBuffer(InputBuffer&& other) noexcept { *this = std::move(other); }
  InputBuffer& operator=(InputBuffer&& other) noexcept {
    storage_ = std::move(other.storage_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }
  ~InputBuffer() = default;

  std::string_view get_bytes() const { return {storage_.get(), size_}; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // Returns the spare capacity up to a size of `target_bytes`. A full buffer first grows to that
  // size.
  std::span<char> get_space(std::size_t target_bytes) {
    if (target_bytes <= size_) return {};
    if (capacity_ == size_) reallocate(target_bytes);
    return {storage_.get() + size_, std::min(capacity_, target_bytes) - size_};
  }
  // Adds the first `byte_count` bytes of the result of get_space.
  void commit_space(std::size_t byte_count) { size_ += byte_count; }

  // If `bytes` do not fit, the capacity grows to at least `target_bytes`.
  void append(std::string_view bytes, std::size_t target_bytes) {
    if (bytes.empty()) return;
    const std::size_t new_size = size_ + bytes.size();
    if (new_size > capacity_) {
      reallocate(target_bytes >= new_size ? target_bytes : std::max(new_size, size_ + size_ / 2));
    }
    bytes.copy(storage_.get() + std::exchange(size_, new_size), bytes.size());
  }

 private:
  void reallocate(std::size_t capacity) {
    auto storage = std::make_unique_for_overwrite<char[]>(capacity);
    std::copy_n(storage_.get(), size_, storage.get());
    storage_ = std::move(storage);
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> storage_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace waybill
