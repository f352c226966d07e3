#pragma once

#include "runtime/file_system.h"
#include "storage/engine.h"

namespace waybill::storage {

// An engine for the simulator and tests. It rewrites one table file of `file_system` at each write,
// so crashes, old disks and damage act on it as on RocksDB: opening verifies only the keys, a value
// is verified when it is read, and writes and checkpoints copy a damaged value unverified. A
// deterministic half of the memory_only reads fail, which exercises the asynchronous paths.
EngineFactory make_memory_engine_factory(FileSystem& file_system);

}  // namespace waybill::storage
