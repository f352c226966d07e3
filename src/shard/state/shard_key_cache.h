#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace waybill::shard {

// Remembers shard keys that hold a single document, so that a request by shard key costs a cached
// point read instead of a seek through every level of the Store.
//
// Both keys include Schema::document_prefix. An entry states that, in the applied state, no other
// document has the shard key. Removals keep that true, so only puts must be reported.
class ShardKeyCache {
 public:
  explicit ShardKeyCache(std::size_t slot_count) : slot_count_(slot_count) {}

  bool empty() const { return slots_.empty(); }
  void clear() { *this = ShardKeyCache(slot_count_); }

  // Returns the key of the only document that can have `shard_key`, or null.
  const std::string* find_document_key(std::string_view shard_key) const {
    if (empty()) return nullptr;
    const Slot& slot = slots_[get_slot_index(shard_key)];
    const bool is_match =
        slot.shard_key_size == shard_key.size() && slot.document_key.starts_with(shard_key);
    return is_match ? &slot.document_key : nullptr;
  }

  void insert_entry(std::string_view shard_key, std::string_view document_key) {
    slots_.resize(slot_count_);
    replace_slot(get_slot_index(shard_key), {std::string(document_key), shard_key.size()});
    while (key_bytes_ > slot_count_ * mean_key_bytes) {
      replace_slot(eviction_count_++ % slot_count_, {});
    }
  }

  void observe_put(std::string_view shard_key, std::string_view document_key) {
    const std::string* known_key = find_document_key(shard_key);
    if (known_key != nullptr && *known_key != document_key)
      replace_slot(get_slot_index(shard_key), {});
  }

 private:
  // With longer keys, fewer slots are used.
  static constexpr std::size_t mean_key_bytes = 64;

  struct Slot {
    std::string document_key;
    std::size_t shard_key_size = 0;
  };

  std::size_t get_slot_index(std::string_view shard_key) const {
    return compute_checksum(shard_key) % slot_count_;
  }

  // An assignment of a short key would keep the old key's allocation.
  void replace_slot(std::size_t index, Slot slot) {
    key_bytes_ += slot.document_key.size() - slots_[index].document_key.size();
    slots_[index].document_key.swap(slot.document_key);
    slots_[index].shard_key_size = slot.shard_key_size;
  }

  std::size_t slot_count_;
  std::size_t key_bytes_ = 0;
  std::size_t eviction_count_ = 0;
  // Allocated on first use, which a shard key that includes `_id` never reaches.
  std::vector<Slot> slots_;
};

}  // namespace waybill::shard
