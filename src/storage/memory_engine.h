#pragma once

#include "runtime/file_system.h"
#include "storage/engine.h"

namespace waybill::storage {

// An engine for the simulator and tests. It holds all data in memory and writes it to one
// checksummed file of `file_system` at each write, so crashes and old disks act on it as on
// RocksDB. A deterministic half of the memory_only reads fail, which exercises the asynchronous
// paths.
EngineFactory make_memory_engine_factory(FileSystem& file_system);

}  // namespace waybill::storage
