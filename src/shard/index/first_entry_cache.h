#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "document/bson.h"

namespace waybill::shard {

// Remembers, per index and document, the entry at which a scan last found that document first.
// A scan of a multikey index can then skip the document's later entries without deriving all of
// its keys for each, which is quadratic in the length of its arrays.
//
// An entry is only a hint, so nothing invalidates it: a scan checks it against its own intervals
// and snapshot. Any thread may call.
class FirstEntryCache {
 public:
  // `document_id` is the index's prefix followed by the document key.
  std::optional<std::string> find_entry(std::string_view document_id) const {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(document_id);
    if (found == entries_.end()) return std::nullopt;
    return found->second;
  }

  void insert_entry(std::string document_id, std::string entry) {
    const std::lock_guard lock(mutex_);
    inserted_bytes_ += document_id.size() + entry.size() + sizeof(Entries::value_type);
    if (inserted_bytes_ > document::max_document_bytes) {
      entries_ = {};
      inserted_bytes_ = 0;
    }
    entries_.insert_or_assign(std::move(document_id), std::move(entry));
  }

 private:
  using Entries = std::map<std::string, std::string, std::less<>>;

  mutable std::mutex mutex_;
  Entries entries_;
  std::size_t inserted_bytes_ = 0;
};

}  // namespace waybill::shard
