#include "bench/worker.h"

#include <algorithm>
#include <cmath>
#include <cstdio>

namespace waybill::bench {
namespace {

// Connections per worker that load or verify at the same time.
constexpr std::size_t bulk_concurrency = 8;
// Below 101, so that a look-up of small documents needs no cursor.
constexpr std::uint64_t max_bulk_count = 100;
constexpr std::uint64_t max_bulk_bytes = 2 * mebibyte;
// The import ends this far past the highest shipment found. Failed inserts leave shorter gaps.
constexpr std::uint64_t max_import_gap = 10'000;

}  // namespace

Worker::Worker(Workload& workload, std::size_t first_connection, std::size_t connection_count)
    : workload_(workload), options_(workload.options), first_connection_(first_connection) {
  for (std::size_t offset = 0; offset < connection_count; ++offset) {
    clients_.emplace_back(runtime_, workload, first_connection + offset);
  }
}

Task<> Worker::run_clients(Phase phase) {
  TaskGroup tasks(runtime_);
  if (phase == Phase::run) {
    random_ = Random(combine_bits(
        combine_bits(options_.seed, options_.get_shipment_number(workload_.imported_count)),
        first_connection_));
    next_scheduled_time_ = workload_.start_time;
    for (ShipmentClient& client : clients_) {
      client.seed_traffic(random_());
      if (options_.rate == 0) tasks.spawn(run_closed_loop(client));
    }
    if (options_.rate > 0) tasks.spawn(run_open_loop());
  } else {
    connected_count_ = 0;
    const std::size_t concurrency =
        phase == Phase::connect ? options_.connect_concurrency : bulk_concurrency;
    for (std::size_t index = 0; index < std::min(concurrency, clients_.size()); ++index) {
      tasks.spawn(phase == Phase::connect ? connect_clients()
                                          : process_batches(clients_[index], phase));
    }
  }
  co_await tasks.wait_until_empty();
}

Task<> Worker::connect_clients() {
  while (connected_count_ < clients_.size() && workload_.phase_failure_count == 0) {
    const Status status = co_await clients_[connected_count_++].send_ping();
    if (!status.ok()) workload_.report_phase_failure(status.error());
  }
}

Task<> Worker::process_batches(ShipmentClient& client, Phase phase) {
  const std::uint64_t batch_size =
      std::clamp<std::uint64_t>(max_bulk_bytes / options_.document_bytes, 1, max_bulk_count);
  const std::uint64_t in_flight_count = options_.thread_count * bulk_concurrency * batch_size;
  const std::uint64_t lookahead_count =
      phase == Phase::import ? max_import_gap + in_flight_count : 0;
  while (workload_.phase_failure_count == 0) {
    const std::uint64_t first = workload_.next_phase_index.fetch_add(batch_size);
    const std::uint64_t end = workload_.history.get_index_count() + lookahead_count;
    if (first >= end) break;
    const std::uint64_t count =
        phase == Phase::import ? batch_size : std::min(batch_size, end - first);
    Status status;
    if (phase == Phase::load) {
      status = co_await client.insert_shipments(first, count);
    } else if (phase == Phase::import) {
      status = co_await client.import_shipments(first, count);
    } else {
      status = co_await client.verify_shipments(first, count);
    }
    if (status.ok()) {
      workload_.processed_count += count;
    } else {
      workload_.report_phase_failure(status.error());
    }
  }
}

// Arrivals form a Poisson process.
MonotonicTime Worker::take_scheduled_time() {
  const double measured_seconds =
      to_seconds(next_scheduled_time_ - workload_.measurement_start_time);
  const double rate = options_.get_rate(measured_seconds) * static_cast<double>(clients_.size()) /
                      static_cast<double>(options_.connection_count);
  const double gap_seconds = -std::log1p(-random_.generate_fraction()) / rate;
  return next_scheduled_time_ += Duration(std::llround(gap_seconds * 1e9));
}

Task<> Worker::run_closed_loop(ShipmentClient& client) {
  co_await sleep_until(runtime_, workload_.start_time);
  while (runtime_.get_monotonic_time() < workload_.end_time.load()) {
    co_await send_operation(client, std::nullopt);
  }
}

// Arrivals wait in one queue.
Task<> Worker::run_open_loop() {
  // Consecutive connections have consecutive routers.
  pools_.resize(std::min(clients_.size(), workload_.uri.addresses.size()));
  for (std::size_t index = 0; index < clients_.size(); ++index) {
    pools_[index % pools_.size()].push_back(&clients_[index]);
  }
  TaskGroup operations(runtime_);
  while (true) {
    co_await operations.wait_until_below(clients_.size());
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (now >= workload_.end_time.load()) break;
    const MonotonicTime scheduled_time = take_scheduled_time();
    if (scheduled_time >= workload_.end_time.load()) break;
    if (options_.pool_timeout_ms > 0 && now - scheduled_time > options_.pool_timeout_ms * 1ms) {
      ++report_.totals["unsent_operations"];
      continue;
    }
    if (scheduled_time > now) co_await sleep_until(runtime_, scheduled_time);
    operations.spawn_inline(send_on_idle_client(scheduled_time));
  }
  co_await operations.wait_until_empty();
}

// Like a driver, it chooses a router at random, and reuses the connection to it that was freed
// last.
Task<> Worker::send_on_idle_client(MonotonicTime scheduled_time) {
  std::size_t index = random_() % pools_.size();
  while (pools_[index].empty()) index = (index + 1) % pools_.size();
  ShipmentClient* client = pools_[index].back();
  pools_[index].pop_back();
  co_await send_operation(*client, scheduled_time);
  pools_[index].push_back(client);
}

Task<> Worker::send_operation(ShipmentClient& client, std::optional<MonotonicTime> scheduled_time) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  Sample sample{client.choose_operation(), scheduled_time.value_or(now), now, workload_.move_epoch};
  const Status status = co_await client.run_operation(sample.operation);
  record_sample(sample, client, status);
}

void Worker::record_sample(const Sample& sample, const ShipmentClient& client,
                           const Status& status) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const std::int64_t latency_us = to_microseconds(now - sample.scheduled_time);
  ++(status.ok() ? progress_.operation_count : progress_.error_count);
  store_maximum<std::uint64_t>(progress_.max_latency_us, latency_us);
  if (!status.ok()) {
    ++report_.totals["errors"];
    if (is_write(sample.operation)) ++report_.totals["failed_writes"];
    if (report_.errors_by_code[get_code_name(status.error().code)]++ == 0) {
      fmt::print(stderr, "{} failed: {}\n",
                 operation_names[static_cast<std::size_t>(sample.operation)],
                 status.error().to_string());
    }
  }
  if (now < workload_.measurement_start_time) return;

  // A failed request counts toward latencies and stalls, but not toward throughput.
  latencies_[static_cast<std::size_t>(sample.operation)].record_latency(latency_us);
  const auto second_index = static_cast<std::size_t>((now - workload_.measurement_start_time) / 1s);
  if (second_index >= seconds_.size()) seconds_.resize(second_index + 1);
  Second& second = seconds_[second_index];
  second.max_latency_us = std::max(second.max_latency_us, latency_us);
  if (!status.ok()) ++second.error_count;
  if (status.ok() && now <= workload_.end_time.load()) {
    ++second.operation_count;
    document_count_ += static_cast<std::int64_t>(client.get_target_count());
  }
  Interval& interval = get_interval(second_index);
  interval.latencies.select_histogram(sample.operation).record_latency(latency_us);
  if (const auto position = client.get_position(); position && workload_.has_positions()) {
    const std::size_t shard_index = workload_.find_shard(*position);
    Interval& latency_interval = options_.omits_shard_intervals ? intervals_.front() : interval;
    Latencies& latencies = latency_interval.shards[shard_index].latencies;
    latencies.select_histogram(sample.operation).record_latency(latency_us);
    record_stall(sample, *position, to_microseconds(now - sample.send_time),
                 interval.shards[shard_index]);
  }
}

Worker::Interval& Worker::get_interval(std::size_t second_index) {
  const std::size_t index =
      options_.report_interval_seconds == 0 ? 0 : second_index / options_.report_interval_seconds;
  while (index >= intervals_.size()) {
    intervals_.emplace_back().shards.resize(workload_.layout.shards.size());
  }
  return intervals_[index];
}

// Stalls exclude the wait for a connection, which a stall on another shard can cause.
void Worker::record_stall(const Sample& sample, std::uint64_t position, std::int64_t stall_us,
                          ShardInterval& shard) {
  shard.max_stall_us = std::max(shard.max_stall_us, stall_us);
  if (options_.move_interval_ms == 0) return;
  if (sample.move_epoch % 2 == 0 && sample.move_epoch == workload_.move_epoch) {
    between_moves_latencies_.record_latency(stall_us);
  } else if (position >= workload_.first_moving_position &&
             position <= workload_.last_moving_position) {
    moving_range_latencies_.record_latency(stall_us);
  } else {
    other_range_latencies_.record_latency(stall_us);
  }
}

Report Worker::make_report() {
  Report report = report_;
  const auto add_latencies = [&](std::string_view name, const LatencyHistogram& histogram) {
    if (histogram.get_count() > 0) report.latencies[std::string(name)].add_histogram(histogram);
  };
  for (std::size_t index = 0; index < operation_count; ++index) {
    add_latencies(operation_names[index], latencies_[index]);
  }
  add_latencies("keys_in_moving_range", moving_range_latencies_);
  add_latencies("keys_outside_moving_range", other_range_latencies_);
  add_latencies("keys_between_moves", between_moves_latencies_);
  const auto add_interval = [&](const Interval& interval, const std::string& suffix) {
    add_latencies("all_reads" + suffix, interval.latencies.reads);
    add_latencies("all_writes" + suffix, interval.latencies.writes);
    for (std::size_t index = 0; index < interval.shards.size(); ++index) {
      const ShardInterval& shard = interval.shards[index];
      const std::string name = workload_.layout.shards[index] + suffix;
      if (suffix.empty() || !options_.omits_shard_intervals) {
        add_latencies("reads_on_" + name, shard.latencies.reads);
        add_latencies("writes_on_" + name, shard.latencies.writes);
      }
      if (shard.max_stall_us == 0) continue;
      report.max_stall_us[name] = std::max(report.max_stall_us[name], shard.max_stall_us);
    }
  };
  for (std::size_t index = 0; index < intervals_.size(); ++index) {
    add_interval(intervals_[index], "");
    if (options_.report_interval_seconds == 0) continue;
    add_interval(intervals_[index],
                 fmt::format("_from_{:04}s", index * options_.report_interval_seconds));
  }
  for (std::size_t index = 0; index < seconds_.size(); ++index) {
    report.totals["operations"] += seconds_[index].operation_count;
    report.operations_by_second[std::to_string(index)] = seconds_[index].operation_count;
    report.errors_by_second[std::to_string(index)] = seconds_[index].error_count;
    report.max_latency_us_by_second[std::to_string(index)] = seconds_[index].max_latency_us;
  }
  report.totals["documents"] = document_count_;
  for (ShipmentClient& client : clients_) {
    const Session::RetryCounts counts = client.get_session().take_retry_counts();
    report.totals["retries"] += static_cast<std::int64_t>(counts.attempt_count);
    report.totals["repeatedly_retried_commands"] +=
        static_cast<std::int64_t>(counts.repeated_count);
  }
  if (options_.rate > 0) {
    std::int64_t& unsent_count = report.totals["unsent_operations"];
    while (take_scheduled_time() < workload_.end_time.load()) ++unsent_count;
  }
  return report;
}

}  // namespace waybill::bench
