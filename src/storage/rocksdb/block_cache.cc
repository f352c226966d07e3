#include "storage/rocksdb/block_cache.h"

#include <utility>

namespace waybill::storage {
namespace {

using rocksdb::Slice;

// Index and filter blocks have priority, because the value cache holds the hot documents.
constexpr double high_priority_share = 0.9;
// See block_boundaries.cc.
constexpr std::size_t max_small_block_bytes = 8 * 1024;

// RocksDB 7.8 has no public wrapper class, so all but Insert only forward.
class BlockCache final : public rocksdb::Cache {
 public:
  using EntryCallback = std::function<void(const Slice&, void*, std::size_t, DeleterFn)>;
  using Cache::Insert;
  using Cache::Lookup;
  using Cache::Release;

  explicit BlockCache(std::shared_ptr<Cache> target) : target_(std::move(target)) {}

  rocksdb::Status Insert(const Slice& key, void* value, std::size_t charge, DeleterFn deleter,
                         Handle** handle, Priority priority) override {
    rocksdb::Status status = target_->Insert(key, value, charge, deleter, handle, priority);
    // An erased entry lives until its handle is released.
    const bool is_transient =
        TransientBlockScope::is_set() ||
        (TransientLargeBlockScope::is_set() && charge > max_small_block_bytes);
    if (is_transient && priority != Priority::HIGH) target_->Erase(key);
    return status;
  }

  const char* Name() const override { return "BlockCache"; }
  Handle* Lookup(const Slice& key, rocksdb::Statistics* statistics) override {
    return target_->Lookup(key, statistics);
  }
  bool Ref(Handle* handle) override { return target_->Ref(handle); }
  bool Release(Handle* handle, bool erase_if_last_ref) override {
    return target_->Release(handle, erase_if_last_ref);
  }
  void* Value(Handle* handle) override { return target_->Value(handle); }
  void Erase(const Slice& key) override { target_->Erase(key); }
  std::uint64_t NewId() override { return target_->NewId(); }
  void SetCapacity(std::size_t capacity) override { target_->SetCapacity(capacity); }
  void SetStrictCapacityLimit(bool is_strict) override {
    target_->SetStrictCapacityLimit(is_strict);
  }
  bool HasStrictCapacityLimit() const override { return target_->HasStrictCapacityLimit(); }
  std::size_t GetCapacity() const override { return target_->GetCapacity(); }
  std::size_t GetUsage() const override { return target_->GetUsage(); }
  std::size_t GetUsage(Handle* handle) const override { return target_->GetUsage(handle); }
  std::size_t GetPinnedUsage() const override { return target_->GetPinnedUsage(); }
  std::size_t GetCharge(Handle* handle) const override { return target_->GetCharge(handle); }
  DeleterFn GetDeleter(Handle* handle) const override { return target_->GetDeleter(handle); }
  void ApplyToAllEntries(const EntryCallback& callback,
                         const ApplyToAllEntriesOptions& options) override {
    target_->ApplyToAllEntries(callback, options);
  }
  void EraseUnRefEntries() override { target_->EraseUnRefEntries(); }

 private:
  std::shared_ptr<Cache> target_;
};

}  // namespace

std::shared_ptr<rocksdb::Cache> make_block_cache(std::uint64_t capacity_bytes) {
  return std::make_shared<BlockCache>(
      rocksdb::NewLRUCache(capacity_bytes, 0, false, high_priority_share));
}

}  // namespace waybill::storage
