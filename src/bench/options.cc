#include "bench/options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace waybill::bench {

Result<Mix> parse_mix(std::string_view text) {
  if (text == "main") text = "read=80,update=16,insert=4";
  if (text == "references") text = "read=72,reference_read=8,update=16,insert=4";
  if (text == "depot") {
    text =
        "read=55,projected_read=12,unknown_read=4,multi_read=2,follower_read=6.9,range_scan=0.1,"
        "update=13,insert=4,find_and_modify=2,update_batch=0.8,insert_batch=0.1,delete_batch=0.1";
  }
  Mix mix{};
  const std::vector<std::string> entries = absl::StrSplit(std::string(text), ',');
  for (const std::string& entry : entries) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(entry, '=');
    const auto* name = std::ranges::find(operation_names, parts.first);
    double weight = 0;
    if (name == operation_names.end() || !absl::SimpleAtod(parts.second, &weight) ||
        !std::isfinite(weight) || weight < 0) {
      return make_error(
          ErrorCode::bad_value,
          "--mix entry '{}' is not main, depot, references or OPERATION=WEIGHT; operations: {}",
          entry, fmt::join(operation_names, ", "));
    }
    mix[name - operation_names.begin()] = weight;
  }
  if (std::accumulate(mix.begin(), mix.end(), 0.0) <= 0) {
    return make_error(ErrorCode::bad_value, "--mix '{}' has no positive weight", text);
  }
  return mix;
}

double Options::get_rate(double measured_seconds) const {
  double current_factor = 1;
  for (const auto& [second, factor] : rate_steps) {
    if (second <= measured_seconds) current_factor = factor;
  }
  return rate * current_factor;
}

Status validate_options(const Options& options) {
  double previous_second = 0;
  for (const auto& [second, factor] : options.rate_steps) {
    const bool is_valid = second >= previous_second && factor >= 0.001 && factor <= 1000;
    if (options.rate == 0 || !is_valid) {
      return make_error(ErrorCode::bad_value,
                        "--rate-step {} {} requires --rate, a second of at least {} and a factor "
                        "from 0.001 to 1000",
                        second, factor, previous_second);
    }
    previous_second = second;
  }
  if (options.generator_index >= options.generator_count) {
    return make_error(ErrorCode::bad_value,
                      "--generator-index {} is not below --generator-count {}",
                      options.generator_index, options.generator_count);
  }
  if (options.document_count < options.generator_count) {
    return make_error(ErrorCode::bad_value, "--documents {} is below --generator-count {}",
                      options.document_count, options.generator_count);
  }
  if (options.generator_count > 1 && !options.skips_setup && !options.skips_load) {
    return make_error(ErrorCode::bad_value,
                      "--generator-count {} requires --skip-setup or --skip-load, because the "
                      "setup drops the collection that the generators share",
                      options.generator_count);
  }
  if (options.hot_key_share + options.hot_interval_share > 1) {
    return make_error(ErrorCode::bad_value,
                      "--hot-key-share {} plus --hot-interval-share {} exceeds 1",
                      options.hot_key_share, options.hot_interval_share);
  }
  if ((options.expiry_rate > 0) != (options.expiry_start_unix_ms > 0)) {
    return make_error(ErrorCode::bad_value,
                      "--expiry-rate and --expiry-start-unix-ms require each other");
  }
  const std::string& index = options.reference_index;
  if (!index.empty() && index != "local" && index != "global" && index != "unique")
    return make_error(ErrorCode::bad_value, "--reference-index '{}' is not local, global or unique",
                      index);
  const Result<Mix> mix = parse_mix(options.mix);
  if (index.empty() && mix.ok() && (*mix)[static_cast<std::size_t>(Operation::reference_read)] > 0)
    return make_error(ErrorCode::bad_value, "reference_read requires --reference-index");
  if (options.range_count == 0 && options.move_interval_ms > 0) {
    return make_error(ErrorCode::bad_value, "--move-interval-ms requires --ranges above 0");
  }
  return {};
}

}  // namespace waybill::bench
