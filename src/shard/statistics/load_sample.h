#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace waybill::shard {

// Counts operations and keeps the key of every n-th, doubling n to stay within a capacity.
class LoadSample {
 public:
  void add_operation(std::string_view key, std::size_t capacity) {
    if ((operation_count_++ & (stride_ - 1)) != 0) return;
    keys_.emplace_back(key);
    if (keys_.size() <= capacity) return;
    for (std::size_t index = 2; index < keys_.size(); index += 2)
      keys_[index / 2] = std::move(keys_[index]);
    keys_.resize((keys_.size() + 1) / 2);
    stride_ *= 2;
  }

  std::uint64_t get_operation_count() const { return operation_count_; }
  const std::vector<std::string>& get_keys() const { return keys_; }

 private:
  std::uint64_t operation_count_ = 0;
  std::uint64_t stride_ = 1;
  std::vector<std::string> keys_;
};

}  // namespace waybill::shard
