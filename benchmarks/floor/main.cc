#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "floor.h"

int main(int argument_count, char** arguments) {
  using namespace waybill::floor;
  Options options;
  CLI::App app("Measures the least CPU time per operation of the main job, and prints JSON");
  app.add_option("--directory", options.directory, "Empty directory for temporary files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--documents", options.document_count, "Documents in one shard")
      ->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_seconds, "Seconds per measurement")
      ->check(CLI::PositiveNumber);
  app.add_option("--client-cpus", options.client_cpus, "CPUs of the clients")->delimiter(',');
  app.add_option("--routers", options.router_count, "Proxies")->check(CLI::PositiveNumber);
  app.add_option("--shards", options.shard_count, "Servers")->check(CLI::PositiveNumber);
  app.add_option("--connections", options.connection_count, "Connections of all clients")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Requests per second; 0 is a closed loop")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--period-ms", options.period_ms, "Time between two polls; 0 polls at once")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argument_count, arguments);

  const auto [proxies, servers] = measure_network(options);
  const double sync_us = measure_sync_us(options);
  const StorageFloor storage = measure_storage(options);
  // A fifth of the operations are writes. Two followers apply each, and three members sync it in
  // a group of 16. Replication messages and BSON work are left out.
  constexpr double write_share = 0.2;
  const double total_us = proxies.cpu_us + servers.cpu_us + storage.mix_us +
                          write_share * (2 * storage.update_us + 3 * sync_us / 16);
  fmt::print(R"({{"proxy_us":{:.1f},"server_us":{:.1f},"sync_us":{:.1f},"storage_mix_us":{:.1f},)"
             R"("storage_update_us":{:.1f},"total_us":{:.1f},"system_calls":{:.2f},)"
             R"("wake_ups":{:.2f},"context_switches":{:.2f}}})"
             "\n",
             proxies.cpu_us, servers.cpu_us, sync_us, storage.mix_us, storage.update_us, total_us,
             proxies.system_call_count + servers.system_call_count,
             proxies.wake_up_count + servers.wake_up_count,
             proxies.switch_count + servers.switch_count);
}
