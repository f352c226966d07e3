#include "replication/entry.h"

namespace waybill::replication {

EntryPointer make_entry(const LogPosition& position, EntryKind kind, std::string payload) {
  struct OwningEntry : Entry {
    std::string bytes;
  };
  auto entry = std::make_shared<OwningEntry>(OwningEntry{{position, kind}, std::move(payload)});
  entry->payload = entry->bytes;
  return entry;
}

}  // namespace waybill::replication
