#include "storage/rocksdb/yielding_collector.h"

#include <thread>

namespace waybill::storage {
namespace {

constexpr const char* collector_name = "YieldingCollector";

class YieldingCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit YieldingCollector(const TablePolicy& policy) : policy_(policy) {}

  void BlockAdd(std::uint64_t /*raw_bytes*/, std::uint64_t /*fast_compressed_bytes*/,
                std::uint64_t /*slow_compressed_bytes*/) override {
    if (policy_.compaction_weight > 0) std::this_thread::yield();
  }

  rocksdb::Status Add(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/) override {
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override {
    return rocksdb::Status::OK();
  }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return collector_name; }

 private:
  const TablePolicy& policy_;
};

class YieldingCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit YieldingCollectorFactory(const TablePolicy& policy) : policy_(policy) {}

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new YieldingCollector(policy_);
  }
  const char* Name() const override { return collector_name; }

 private:
  const TablePolicy& policy_;
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_yielding_collector(
    const TablePolicy& policy) {
  return std::make_shared<YieldingCollectorFactory>(policy);
}

}  // namespace waybill::storage
