#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <vector>

#include "storage/types.h"

namespace waybill::storage {

// Copies each table file's range tombstones into its properties, because RocksDB has no other way
// to list them.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_removed_range_collector();

// Returns nothing for a file that was written without the collector.
std::vector<KeyRange> get_removed_ranges(const rocksdb::TableProperties& properties);

}  // namespace waybill::storage
