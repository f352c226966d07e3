#pragma once

#include "storage/engine.h"

namespace waybill::storage {

// RocksDB on the host's file system, without its write-ahead log.
EngineFactory make_rocksdb_engine_factory();

}  // namespace waybill::storage
