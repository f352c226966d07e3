#include <absl/container/btree_set.h>

#include "document/builder.h"
#include "document/key_encoding.h"
#include "query/aggregation/stage.h"

namespace waybill::query {
namespace {

// Takes less memory per value than a $group and a $sort, so that a reply of 16 MiB fits.
class MergeDistinctStage final : public Stage {
 public:
  MergeDistinctStage(Collation collation, std::size_t memory_limit_bytes)
      : collation_(collation), memory_limit_bytes_(memory_limit_bytes) {}

  Status push(DocumentView document) override {
    const ValueView value = document.get("_id");
    if (value.is_missing()) return {};
    std::string entry = document::encode_key(value, collation_);
    // No key is a prefix of another.
    const auto next = entries_.lower_bound(entry);
    if (next != entries_.end() && next->starts_with(entry)) return {};
    const auto key_size = static_cast<std::uint32_t>(entry.size());
    entry.append(1, static_cast<char>(value.type())).append(value.payload());
    append_little_endian(entry, key_size);
    entry.shrink_to_fit();
    memory_bytes_ += sizeof(std::string) + entry.size();
    entries_.insert(next, std::move(entry));
    return memory_bytes_ <= memory_limit_bytes_
               ? Status()
               : make_memory_error("distinct", memory_limit_bytes_);
  }

  bool holds_documents() const override { return !entries_.empty(); }

  Status flush_document() override {
    const std::string entry = std::move(entries_.extract(entries_.begin()).value());
    memory_bytes_ -= sizeof(std::string) + entry.size();
    const std::size_t end = entry.size() - sizeof(std::uint32_t);
    const std::size_t key_size = load_little_endian<std::uint32_t>(entry.data() + end);
    const ValueView value(static_cast<BsonType>(entry[key_size]),
                          std::string_view(entry).substr(key_size + 1, end - key_size - 1));
    return emit(DocumentView(document::Builder().append_value("_id", value).finish()));
  }

  bool is_saturated() const override { return false; }
  std::size_t get_memory_bytes() const override { return memory_bytes_; }

 private:
  Collation collation_;
  std::size_t memory_limit_bytes_;
  std::size_t memory_bytes_ = 0;
  // entry = key type:u8 payload key_size:u32
  absl::btree_set<std::string> entries_;
};

}  // namespace

StagePointer make_merge_distinct_stage(Collation collation, std::size_t memory_limit_bytes) {
  return std::make_unique<MergeDistinctStage>(collation, memory_limit_bytes);
}

}  // namespace waybill::query
