#include "storage/rocksdb/key_sample_collector.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

// The value has, for each sample, little-endian: u32 bytes of the entries since the previous
// sample, u32 key size, and the key.
constexpr const char* property_name = "waybill.key_samples.1";
constexpr std::size_t min_sample_interval_bytes = 256 * kibibyte;
// Properties stay in memory, so long keys are sampled less often.
constexpr std::size_t interval_bytes_per_key_byte = 1024;

class KeySampleCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*number*/,
                             std::uint64_t /*file_bytes*/) override {
    if (type != rocksdb::kEntryPut) return rocksdb::Status::OK();
    unsampled_bytes_ += key.size() + value.size();
    if (unsampled_bytes_ >=
        std::max(min_sample_interval_bytes, interval_bytes_per_key_byte * key.size())) {
      append_little_endian(encoded_, std::uint32_t(std::exchange(unsampled_bytes_, 0)));
      append_little_endian(encoded_, std::uint32_t(key.size()));
      encoded_ += key.ToStringView();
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
  std::size_t unsampled_bytes_ = 0;
  std::string encoded_;
};

class KeySampleCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new KeySampleCollector();
  }
  const char* Name() const override { return property_name; }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_key_sample_collector() {
  return std::make_shared<KeySampleCollectorFactory>();
}

std::vector<KeySample> get_key_samples(const rocksdb::TableProperties& properties) {
  const auto property = properties.user_collected_properties.find(property_name);
  if (property == properties.user_collected_properties.end()) return {};
  const double compression_ratio =
      double(properties.data_size) / double(properties.raw_key_size + properties.raw_value_size);
  std::vector<KeySample> samples;
  for (std::string_view rest = property->second; !rest.empty();) {
    const std::string_view key = rest.substr(8, load_little_endian<std::uint32_t>(&rest[4]));
    samples.push_back(
        {std::string(key), load_little_endian<std::uint32_t>(rest.data()) * compression_ratio});
    rest.remove_prefix(8 + key.size());
  }
  return samples;
}

}  // namespace waybill::storage
