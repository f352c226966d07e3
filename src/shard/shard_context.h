#pragma once

#include "shard/state/contexts.h"

namespace waybill::shard {

class DocumentWriter;
class OwnershipCheck;
class Statistics;

// For the code that serves routers or changes documents.
struct ShardContext : LogContext {
  OwnershipCheck& ownership_check;
  Statistics& statistics;
  DocumentWriter& document_writer;
};

}  // namespace waybill::shard
