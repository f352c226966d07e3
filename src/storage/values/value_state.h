#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "storage/values/catalog.h"

namespace waybill::storage {

// A committed state of a ValueFileEngine. It keeps its files open, and on the disk.
struct ValueState {
  std::optional<ValuePointer> decode_pointer(std::string_view stored_bytes) const {
    return ValuePointer::decode(catalog.pointer_tag, stored_bytes);
  }

  const ValueDirectory& directory;
  // Has a pointer in place of each value that is in a file.
  std::unique_ptr<const EngineSnapshot> keys;
  Catalog catalog;
  // The page cache is too small to be worth filling.
  bool has_direct_reads = false;
};

// Returns a snapshot that follows the pointers.
std::unique_ptr<EngineSnapshot> make_value_snapshot(std::shared_ptr<const ValueState> state);

}  // namespace waybill::storage
