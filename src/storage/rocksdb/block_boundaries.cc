#include "storage/rocksdb/block_boundaries.h"

#include <string>

namespace waybill::storage {
namespace {

// This extends no block of keys below 256 bytes, and one of the longest keys, 32 KiB, to 2 MiB
// before prefix compression.
constexpr std::size_t min_block_bytes_per_separator_byte = 64;
// A look-up verifies and decompresses a whole block. One of pointers or of index entries ends at
// this size once it has this many entries.
constexpr std::size_t small_block_bytes = 4 * 1024;
constexpr std::size_t min_small_block_entries = 64;

class BoundaryPolicy final : public rocksdb::FlushBlockPolicy {
 public:
  explicit BoundaryPolicy(rocksdb::FlushBlockPolicy* size_policy) : size_policy_(size_policy) {}

  // Returns true if `key` begins a new block.
  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    // A separator ends at the first byte in which its two keys differ.
    const bool is_boundary =
        (size_policy_->Update(key, value) ||
         (block_bytes_ >= small_block_bytes && entry_count_ >= min_small_block_entries)) &&
        key.difference_offset(previous_key_) * min_block_bytes_per_separator_byte <= block_bytes_;
    block_bytes_ = (is_boundary ? 0 : block_bytes_) + key.size() + value.size();
    entry_count_ = is_boundary ? 1 : entry_count_ + 1;
    previous_key_.assign(key.data(), key.size());
    return is_boundary;
  }

 private:
  const std::unique_ptr<rocksdb::FlushBlockPolicy> size_policy_;
  std::string previous_key_;
  std::size_t block_bytes_ = 0;
  std::size_t entry_count_ = 0;
};

class BoundaryPolicyFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "WaybillBoundaryPolicyFactory"; }

  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& builder) const override {
    return new BoundaryPolicy(size_factory_.NewFlushBlockPolicy(options, builder));
  }

 private:
  rocksdb::FlushBlockBySizePolicyFactory size_factory_;
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_block_boundary_policy() {
  return std::make_shared<BoundaryPolicyFactory>();
}

}  // namespace waybill::storage
