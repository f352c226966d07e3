#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/hybrid_clock.h"
#include "query/matcher.h"
#include "routing/routing.pb.h"

namespace waybill::backup {

// Finds out whether a collection's TTL indexes would delete restored documents at once.
class ExpiryGuard {
 public:
  static Result<ExpiryGuard> create(const routing::CollectionMetadata& metadata, HybridTime now);

  Status count_expired(std::span<const std::string> documents);
  std::uint64_t get_expired_count() const { return expired_count_; }

 private:
  // One per TTL index.
  std::vector<query::Matcher> matchers_;
  std::uint64_t expired_count_ = 0;
};

// Removes expireAfterSeconds from the indexes of `metadata`. Returns, for each index that had it,
// the command that sets it again.
Result<std::vector<std::string>> remove_expiry(routing::CollectionMetadata& metadata);

}  // namespace waybill::backup
