#include "bench/command.h"

#include <CLI/CLI.hpp>
#include <cstdio>
#include <fstream>
#include <memory>
#include <sstream>

#include "bench/benchmark.h"

namespace waybill::bench {
namespace {

// Adds options with their defaults shown to one group of the help text.
class OptionGroup {
 public:
  OptionGroup(CLI::App& command, std::string name) : command_(command), name_(std::move(name)) {}

  template <typename T>
  CLI::Option* add_option(const std::string& name, T& value, const std::string& help) {
    return command_.add_option(name, value, help)->capture_default_str()->group(name_);
  }
  template <typename T>
  CLI::Option* add_number(const std::string& name, T& value, std::type_identity_t<T> minimum,
                          std::type_identity_t<T> maximum, const std::string& help) {
    return add_option(name, value, help)->check(CLI::Range(minimum, maximum).description(""));
  }
  CLI::Option* add_flag(const std::string& name, bool& value, const std::string& help) {
    return command_.add_flag(name, value, help)->group(name_);
  }

 private:
  CLI::App& command_;
  std::string name_;
};

void add_data_options(OptionGroup group, Options& options) {
  group.add_option("--database", options.database, "Database of the collection");
  group.add_option("--collection", options.collection,
                   "Collection to create; one that bench did not create is refused");
  group.add_option("--seed", options.seed, "Determines the shipments and the traffic");
  group.add_number("--documents", options.document_count, 1, 2'000'000'000,
                   "Shipments to load, in all generators together");
  group.add_number("--document-bytes", options.document_bytes, 200, 8'000'000,
                   "Size of a shipment");
  group.add_option("--shard-key", options.shard_key, "Field that holds the key")
      ->check(CLI::IsMember({"_id", "tracking_number"}));
  group.add_flag("--hashed", options.has_hashed_key, "Shard by the hash of the key");
  group.add_flag("--increasing", options.has_increasing_keys,
                 "Give new shipments increasing keys instead of scattered ones");
  group.add_option("--reference-index", options.reference_index,
                   "Give shipments a reference with a local, global or unique (global) index");
  group.add_number("--expiry-rate", options.expiry_rate, 0, 1e8,
                   "Shipments per second that expire, oldest first, by their field expires_at");
  group.add_option("--expiry-start-unix-ms", options.expiry_start_unix_ms,
                   "The expires_at of the oldest shipment");
  group.add_number("--ranges", options.range_count, 0, 10'000'000,
                   "Ranges to split into; 0 leaves the collection unsharded");
  group.add_flag("--skip-spread", options.skips_spread, "Leave all ranges on one shard");
  group.add_flag("--stop-balancer", options.stops_balancer, "Stop the balancer and leave it off");
  CLI::Option* skip_setup = group.add_flag("--skip-setup", options.skips_setup,
                                           "Load into the empty collection of --setup-only");
  CLI::Option* skip_load =
      group.add_flag("--skip-load", options.skips_load,
                     "Continue on the shipments of an earlier run with the same data options");
  group
      .add_option("--history", options.history_path,
                  "File that keeps the expected state between runs, so that --skip-load starts "
                  "without reading every shipment")
      ->type_name("FILE");
  group.add_flag("--setup-only", options.is_setup_only, "Exit before the load")
      ->excludes(skip_setup, skip_load);
  group.add_flag("--skip-verification", options.skips_verification,
                 "Do not read every shipment at the end");
}

void add_traffic_options(OptionGroup group, Options& options) {
  group.add_option("--mix", options.mix,
                   "main, depot, or weights such as read=80,update=16,insert=4");
  group.add_number("--zipf", options.zipf_exponent, 0, 4, "Skew by age; 0 is uniform");
  group.add_number("--recent-share", options.recent_share, 0, 1,
                   "Share of requests whose skew follows the newest inserted shipment");
  group.add_number("--max-key-share", options.max_key_share, 1e-9, 1,
                   "Flatten the skew so that no key gets a larger share");
  group.add_number("--hot-key-share", options.hot_key_share, 0, 1,
                   "Share of requests that go to one shipment");
  group.add_number("--hot-interval-share", options.hot_interval_share, 0, 1,
                   "Share of requests that go uniformly to the lowest keys");
  group.add_number("--hot-interval-width", options.hot_interval_width, 0, 1,
                   "Share of the loaded keys in that interval");
  group.add_number("--batch-size", options.batch_size, 1, 1000,
                   "Statements per batch, and most keys per multi_read");
  group.add_flag("--ordered", options.has_ordered_batches,
                 "Send the workload's batches with ordered: true, the drivers' default");
  group.add_number("--scan-limit", options.scan_limit, 1, 1'000'000, "Shipments per range_scan");
  group.add_number("--move-interval-ms", options.move_interval_ms, 0, 86'400'000,
                   "Move a random range this often; 0 moves none");
}

void add_load_options(OptionGroup group, Options& options) {
  group.add_number("--threads", options.thread_count, 1, 256, "Event loop threads");
  group.add_number("--connections", options.connection_count, 1, 1'000'000,
                   "Connections, each with one request in flight");
  group.add_number("--connect-concurrency", options.connect_concurrency, 1, 1'000'000,
                   "Connections of each thread that connect and log in at the same time");
  group.add_number("--rate", options.rate, 0, 1e8,
                   "Operations per second of this generator, open loop; 0 is a closed loop");
  group
      .add_option("--rate-step", options.rate_steps,
                  "From this measured second on, multiply --rate by the factor; repeatable")
      ->type_name("SECOND FACTOR")
      ->default_str("");
  group.add_number("--warmup", options.warmup_seconds, 0, 1e7, "Seconds checked but not measured");
  group.add_number("--duration", options.duration_seconds, 0, 1e7, "Seconds measured");
  group.add_number("--timeout-ms", options.timeout_ms, 1, 86'400'000,
                   "How long a request is retried");
  group.add_number("--pool-timeout-ms", options.pool_timeout_ms, 0, 86'400'000,
                   "With --rate, the longest wait for a connection; 0 sets no limit");
  group.add_number("--overload-retries", options.max_overload_retry_count, 0, 1'000'000,
                   "Most retries after which an overload error is final; drivers make 2");
  group.add_option("--generator-index", options.generator_index, "Index of this generator");
  group.add_number("--generator-count", options.generator_count, 1, 100'000,
                   "Generator processes that share the collection");
  group.add_option("--start-unix-ms", options.start_unix_ms,
                   "Start the workload at this wall time; 0 starts at once");
}

Result<Report> merge_reports(const std::vector<std::string>& paths) {
  Report merged;
  for (const std::string& path : paths) {
    std::ostringstream content;
    content << std::ifstream(path).rdbuf();
    const Result<Report> report = Report::parse_json(content.str());
    if (!report.ok()) {
      return make_error(report.error().code, "--merge {}: {}", path, report.error().message);
    }
    merged.add_report(*report);
  }
  return merged;
}

Result<bool> run_and_print(const Options& options) {
  ASSIGN_OR_RETURN(const Report report, options.merge_paths.empty()
                                            ? run_benchmark(options)
                                            : merge_reports(options.merge_paths));
  fmt::print("{}{}\n", report.format_summary(), report.to_json(false));
  if (!options.output_path.empty() &&
      !(std::ofstream(options.output_path) << report.to_json(true) << '\n'
                                           << std::flush)) {
    return make_error(ErrorCode::io_error, "cannot write --output {}", options.output_path);
  }
  return report.is_correct();
}

}  // namespace

void register_command(CLI::App& parent, int& exit_code) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand(
      "bench", "Run the tracking workload on a MongoDB-protocol server and check every answer");
  command.add_option("--uri", options->uri, "mongodb:// URI of the routers")
      ->envname("WAYBILL_URI");
  add_data_options(OptionGroup(command, "Data"), *options);
  add_traffic_options(OptionGroup(command, "Traffic"), *options);
  add_load_options(OptionGroup(command, "Load"), *options);
  command.add_option("--server-pids", options->server_pids, "Processes whose CPU time to measure")
      ->delimiter(',')
      ->check(CLI::PositiveNumber.description(""))
      ->group("Results");
  command
      .add_option("--output", options->output_path, "Write the report with histograms to a file")
      ->type_name("FILE")
      ->group("Results");
  OptionGroup(command, "Results")
      .add_number("--report-interval", options->report_interval_seconds, 0, 86'400,
                  "Also report latencies and stalls per this many seconds; 0 reports only totals");
  OptionGroup(command, "Results")
      .add_flag("--omit-shard-intervals", options->omits_shard_intervals,
                "Report only each shard's stall per interval, and its latencies only in total");
  command.add_option("--merge", options->merge_paths, "Combine files from --output; run nothing")
      ->check(CLI::ExistingFile)
      ->group("Results");
  command.callback([options, &exit_code] {
    const Result<bool> is_correct = run_and_print(*options);
    if (is_correct.ok()) {
      exit_code = *is_correct ? 0 : 1;
    } else {
      fmt::print(stderr, "waybill bench: {}\n", is_correct.error().to_string());
      exit_code = 2;
    }
  });
}

}  // namespace waybill::bench
