#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/session.h"
#include "bench/shipment_codec.h"

namespace waybill::bench {

// One document of config.chunks.
struct Range {
  std::string min;
  std::string max;
  // An index into Layout::shards.
  std::size_t shard = 0;
  // The key positions in the range, both inclusive. Meaningless for a hashed shard key.
  std::uint64_t first_position = 0;
  std::uint64_t last_position = 0;
};

struct Layout {
  std::vector<std::string> shards;
  // In key order.
  std::vector<Range> ranges;
};

// Runs the administration commands on the benchmark's collection.
class Administrator {
 public:
  Administrator(Runtime& runtime, const Options& options, const Uri& uri)
      : options_(options), session_(runtime, options, uri, 0) {}

  // Returns whether the collection exists. Fails if the generator has not created it.
  Task<Result<bool>> check_collection();
  // Replaces the collection of an earlier run. Shards and splits the new one, and gives each shard
  // an equal part of the keys.
  Task<Status> create_collection();
  // Returns whether the balancer was on.
  Task<Result<bool>> stop_balancer();
  Task<Status> start_balancer() { return run_simple_command("balancerStart"); }
  Task<Result<Layout>> read_layout();
  Task<Status> move_range(const Range& range, const std::string& shard);

 private:
  Task<Result<document::DocumentView>> run_admin_command() {
    return session_.run_command(Session::Kind::administration, "admin");
  }
  Task<Status> run_simple_command(std::string_view name);
  Task<Status> run_collection_command(std::string_view name);
  Task<Status> shard_collection();
  Task<Status> create_reference_index();
  // Splits at the boundaries that `part_count` equal parts have when rounded to whole ranges.
  Task<Status> split_into(std::size_t part_count);
  std::string make_boundary(std::size_t range_index) const;
  Task<Status> spread_ranges();

  const Options& options_;
  Session session_;
};

}  // namespace waybill::bench
