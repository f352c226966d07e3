#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <string>
#include <vector>

namespace waybill::storage {

struct KeySample {
  std::string key;
  // The bytes of the file for which this key stands.
  double file_bytes = 0;
};

// Copies a sample of each table file's keys into its properties. The probability of a key is
// proportional to the size of its value, so the sample tells how many bytes were removed later.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_key_sample_collector();

// Returns nothing for a file that was written without the collector.
std::vector<KeySample> get_key_samples(const rocksdb::TableProperties& properties);

}  // namespace waybill::storage
