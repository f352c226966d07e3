#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/runtime.h"

namespace waybill::router {

// Identifies one write command to the shards, which apply each of its statements at most once.
struct WriteIdentity {
  std::string session;
  std::int64_t transaction_number = 0;
};

// Sessions for writes that carry no txnNumber, each with one write in flight. The most recently
// used is taken first, so shards keep marks for only as many sessions as there were concurrent
// writes.
class SessionPool {
 public:
  explicit SessionPool(Runtime& runtime) : runtime_(runtime) {}

  WriteIdentity acquire_identity() {
    if (idle_identities_.empty()) {
      // Seven bytes of the second number: a driver's session is longer, so the two never collide.
      WriteIdentity identity;
      append_little_endian(identity.session, runtime_.generate_random());
      const std::uint64_t random_bits = runtime_.generate_random();
      identity.session.append(reinterpret_cast<const char*>(&random_bits), sizeof(random_bits) - 1);
      idle_identities_.push_back(std::move(identity));
    }
    WriteIdentity identity = std::move(idle_identities_.back());
    idle_identities_.pop_back();
    ++identity.transaction_number;
    return identity;
  }

  void release_identity(WriteIdentity identity) { idle_identities_.push_back(std::move(identity)); }

 private:
  Runtime& runtime_;
  std::vector<WriteIdentity> idle_identities_;
};

}  // namespace waybill::router
