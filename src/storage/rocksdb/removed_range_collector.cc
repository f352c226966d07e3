#include "storage/rocksdb/removed_range_collector.h"

#include <string>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

// The value has (u32 little-endian size, bytes) for the beginning and the end of each range.
constexpr const char* property_name = "waybill.removed_ranges.1";

class RemovedRangeCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*number*/,
                             std::uint64_t /*file_bytes*/) override {
    if (type != rocksdb::kEntryRangeDeletion) return rocksdb::Status::OK();
    for (const rocksdb::Slice& bound : {key, value}) {
      append_little_endian(encoded_, static_cast<std::uint32_t>(bound.size()));
      encoded_ += bound.ToStringView();
    }
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (!encoded_.empty()) properties->emplace(property_name, encoded_);
    return rocksdb::Status::OK();
  }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return property_name; }

 private:
  std::string encoded_;
};

class RemovedRangeCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new RemovedRangeCollector();
  }
  const char* Name() const override { return property_name; }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_removed_range_collector() {
  return std::make_shared<RemovedRangeCollectorFactory>();
}

std::vector<KeyRange> get_removed_ranges(const rocksdb::TableProperties& properties) {
  const auto property = properties.user_collected_properties.find(property_name);
  if (property == properties.user_collected_properties.end()) return {};
  std::string_view rest = property->second;
  const auto take_bound = [&rest] {
    std::string bound(rest.substr(4, load_little_endian<std::uint32_t>(rest.data())));
    rest.remove_prefix(4 + bound.size());
    return bound;
  };
  std::vector<KeyRange> ranges;
  while (!rest.empty()) ranges.push_back({take_bound(), take_bound()});
  return ranges;
}

}  // namespace waybill::storage
