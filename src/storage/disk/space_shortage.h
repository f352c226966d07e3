#pragma once

#include <cstdint>

namespace waybill::storage {

// What a member's disk has no space for. Each value includes the smaller ones. Followers report
// the numbers to their primary.
enum class SpaceShortage : std::uint8_t {
  none = 0,
  // Less than the reserve is free, so nothing may add data.
  inserts = 1,
  // The store has since grown by more than the space that remains, which is for deletes, their
  // write-backs and garbage collection. An update writes a new version of its document.
  updates = 2,
  // It has grown by three times that space, so a snapshot may no longer keep replaced data.
  snapshots = 3,
};

}  // namespace waybill::storage
