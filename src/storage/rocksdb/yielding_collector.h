#pragma once

#include <rocksdb/table_properties.h>

#include <memory>

#include "storage/rocksdb/table_file_system.h"

namespace waybill::storage {

// Returns a collector that adds no table property. While compactions are paced, it yields the CPU
// after each block, so that a thread that woke on the same CPU does not wait for a timer tick. See
// journal/tail_latency.md. `policy` outlives the result.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_yielding_collector(
    const TablePolicy& policy);

}  // namespace waybill::storage
