#pragma once

#include "storage/engine.h"

namespace waybill::storage {

// RocksDB on the host's file system, written only by ingesting table files.
// `option_overrides` is in RocksDB's "name=value;..." form, for comparing layouts.
EngineFactory make_rocksdb_engine_factory(std::string option_overrides = {});

}  // namespace waybill::storage
