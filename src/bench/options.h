#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"

namespace waybill::bench {

// Reads come first; see is_write.
enum class Operation : std::uint8_t {
  read,
  projected_read,
  unknown_read,
  reference_read,
  multi_read,
  follower_read,
  range_scan,
  ping,
  update,
  insert,
  find_and_modify,
  update_batch,
  insert_batch,
  delete_batch,
};

inline constexpr std::size_t operation_count = 14;
inline constexpr std::array<std::string_view, operation_count> operation_names = {
    "read",         "projected_read", "unknown_read",    "reference_read",
    "multi_read",   "follower_read",  "range_scan",      "ping",
    "update",       "insert",         "find_and_modify", "update_batch",
    "insert_batch", "delete_batch"};

constexpr bool is_write(Operation operation) { return operation >= Operation::update; }

// The relative frequency of each Operation.
using Mix = std::array<double, operation_count>;

// Parses a preset ("main", "depot") or a list such as "read=80,update=16,insert=4".
Result<Mix> parse_mix(std::string_view text);

// command.cc describes each field.
struct Options {
  std::string uri;
  std::string database = "ravelo";
  std::string collection = "shipments";
  std::int64_t timeout_ms = 30'000;
  std::int64_t pool_timeout_ms = 0;
  std::int64_t max_overload_retry_count = 1'000'000;

  std::uint64_t seed = 1;
  std::uint64_t document_count = 100'000;
  std::size_t document_bytes = 2048;
  std::string shard_key = "_id";
  bool has_hashed_key = false;
  bool has_increasing_keys = false;
  std::int64_t expiry_start_unix_ms = 0;
  double expiry_rate = 0;
  // "local", "global" or "unique". Unless it is empty, shipments have a reference with such an
  // index.
  std::string reference_index;
  std::size_t range_count = 48;
  bool skips_spread = false;
  bool is_setup_only = false;
  bool skips_setup = false;
  bool skips_load = false;
  std::string history_path;
  bool skips_verification = false;
  bool stops_balancer = false;

  std::string mix = "main";
  double zipf_exponent = 0.99;
  double recent_share = 0.2;
  double max_key_share = 1;
  double hot_key_share = 0;
  double hot_interval_share = 0;
  double hot_interval_width = 0.02;
  std::size_t batch_size = 30;
  bool has_ordered_batches = false;
  std::size_t scan_limit = 100;

  std::size_t thread_count = 4;
  std::size_t connection_count = 64;
  std::size_t connect_concurrency = 8;
  double rate = 0;
  // The measured second from which each factor of `rate` applies, in increasing order.
  std::vector<std::pair<double, double>> rate_steps;
  double warmup_seconds = 0;
  double duration_seconds = 10;
  std::int64_t move_interval_ms = 0;

  std::uint64_t generator_index = 0;
  std::uint64_t generator_count = 1;
  std::int64_t start_unix_ms = 0;
  std::vector<int> server_pids;
  std::int64_t report_interval_seconds = 0;
  bool omits_shard_intervals = false;
  std::string output_path;
  std::vector<std::string> merge_paths;

  std::string get_namespace() const { return database + "." + collection; }
  // Returns the open loop's rate at `measured_seconds` after the end of the warm-up.
  double get_rate(double measured_seconds) const;

  // A generator reads and writes only the shipments whose number modulo generator_count is its
  // index, so it knows every write to them. It addresses them by consecutive indexes.
  std::uint64_t get_shipment_number(std::uint64_t index) const {
    return index * generator_count + generator_index;
  }
  // Requires an expiry_rate above zero.
  std::int64_t get_expiry_unix_ms(std::uint64_t number) const {
    return expiry_start_unix_ms +
           static_cast<std::int64_t>(1000 * static_cast<double>(number) / expiry_rate);
  }
  // Returns how many of the document_count initial shipments belong to this generator.
  std::uint64_t get_loaded_count() const {
    return (document_count + generator_count - 1 - generator_index) / generator_count;
  }
};

// Checks the constraints between fields.
Status validate_options(const Options& options);

}  // namespace waybill::bench
