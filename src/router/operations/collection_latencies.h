#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "document/builder.h"
#include "router/operations/operation_profile.h"

namespace waybill::router {

// The number and the duration of this router's commands by collection and shard, for $collStats.
class CollectionLatencies {
 public:
  enum class Kind : std::uint8_t { read, write, other };

  // Adds profile.shard_time to the totals of each shard that the command called.
  void record_command(const std::string& collection_name, Kind kind,
                      const OperationProfile& profile);
  // Appends the fields of `latencyStats`.
  void append_totals(document::Builder& builder, const std::string& collection_name,
                     ShardId shard) const;

 private:
  struct Total {
    std::int64_t command_count = 0;
    Duration duration{};
  };
  // By Kind.
  using Totals = std::array<Total, 3>;

  // With more pairs of a collection and a shard, all totals restart from zero. Those of dropped
  // collections would otherwise accumulate.
  static constexpr std::size_t max_pair_count = 200'000;

  absl::flat_hash_map<std::string, absl::flat_hash_map<ShardId, Totals>> collections_;
  std::size_t pair_count_ = 0;
};

}  // namespace waybill::router
