#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "replication/follower_progress.h"
#include "replication/membership.h"

namespace waybill::replication {

using FollowerPointer = std::shared_ptr<FollowerProgress>;

// Returns the highest value that a majority of the voters has reached. The primary is a voter with
// `own_value`; each voting follower has its `field`.
template <typename Value>
Value find_quorum_value(const std::vector<FollowerPointer>& followers, Value own_value,
                        Value FollowerProgress::* field) {
  std::array<Value, max_member_count> values{own_value};
  std::size_t count = 1;
  for (const FollowerPointer& follower : followers) {
    if (follower->is_voter) values.at(count++) = (*follower).*field;
  }
  const auto quorum = values.begin() + count / 2;
  std::nth_element(values.begin(), quorum, values.begin() + count, std::greater<>());
  return *quorum;
}

}  // namespace waybill::replication
