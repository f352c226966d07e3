#include "simulation/load_generator.h"

#include <fmt/printf.h>

#include "document/json.h"

namespace waybill::simulation {
namespace {

constexpr const char* collection = "shipments";
constexpr Key keys_per_shard = key_count / LoadGenerator::shard_count;
// Few large writes load a link or a disk as many small ones do, at a fraction of the simulator's
// CPU time.
constexpr std::array<std::size_t, LoadGenerator::shard_count> payload_bytes = {12 * kibibyte, 100};
struct RequestKind {
  std::size_t shard_index;
  bool is_write;
};
constexpr auto request_cycle = std::to_array<RequestKind>(
    {{0, true}, {0, false}, {0, true}, {1, true}, {0, true}, {0, false}, {0, true}, {1, false}});
// The shortest heartbeat interval of drivers.
constexpr Duration monitor_interval = 500ms;

}  // namespace

LoadGenerator::LoadGenerator(Cluster& cluster, Recorder& recorder, std::size_t pool_size)
    : cluster_(cluster),
      recorder_(recorder),
      runtime_(cluster.get_client_runtime()),
      random_(cluster.get_world().get_random().fork()),
      pool_size_(pool_size),
      tasks_(runtime_) {
  while (payload_source_.size() < 2 * payload_bytes[0]) {
    payload_source_ += fmt::format("{:x}", random_.generate());
  }
  while (routers_.size() < cluster.get_router_addresses().size()) routers_.emplace_back(runtime_);
}

Task<Status> LoadGenerator::create_collection() {
  Client client(cluster_, recorder_);
  const std::string middle = fmt::format("{{'_id': {}}}", keys_per_shard);
  co_await client.administration.shard_collection(collection, "{'_id': 1}");
  co_await client.administration.split_range(collection, middle);
  co_await client.administration.move_range(collection, "{'_id': {'$minKey': 1}}", "shard0");
  co_await client.administration.move_range(collection, middle, "shard1");
  const std::optional<CollectionLayout> layout =
      co_await client.administration.read_layout(collection);
  if (layout && layout->ranges.size() == shard_count && layout->ranges[0].shard == "shard0" &&
      layout->ranges[1].shard == "shard1") {
    co_return {};
  }
  co_return make_error(ErrorCode::operation_failed, "cannot distribute the collection: {}",
                       client.session.get_last_failure());
}

void LoadGenerator::start(Duration request_interval) {
  tasks_.spawn(generate_requests(request_interval));
  for (std::size_t index = 0; index < routers_.size(); ++index) tasks_.spawn(monitor_router(index));
}

void LoadGenerator::stop() {
  tasks_.cancel_all();
  for (std::vector<checker::RequestTiming>& timings : timings_) {
    for (checker::RequestTiming& timing : timings) {
      timing.end_time = std::min(timing.end_time, cluster_.get_world().get_time());
    }
  }
}

Task<> LoadGenerator::check_counters() {
  Client client(cluster_, recorder_);
  const CursorResult result = co_await read_cursor(
      client.session, runtime_, database_name,
      fmt::sprintf("{'find': '%s', 'projection': {'write_count': 1}}", collection), {});
  if (!result.is_complete) {
    recorder_.add_violation("bounded_recovery",
                            "the last scan failed: " + client.session.get_last_failure());
    co_return;
  }
  std::map<Key, std::int64_t> stored_counts;
  for (const std::string& bytes : result.documents) {
    const document::DocumentView document(bytes);
    stored_counts[parse_key(document)] += document.get("write_count").to_int64();
  }
  for (Key key = 0; key < key_count; ++key) {
    const auto [sent_count, acknowledged_count] = write_counts_[key];
    if (acknowledged_count <= stored_counts[key] && stored_counts[key] <= sent_count) continue;
    recorder_.add_violation(
        "saved_means_majority",
        fmt::format("key {} has write_count={} after {} writes, of which {} were acknowledged", key,
                    stored_counts[key], sent_count, acknowledged_count));
  }
}

Task<> LoadGenerator::generate_requests(Duration request_interval) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  for (std::int64_t index = 0;; ++index) {
    co_await sleep_until(runtime_, start_time + index * request_interval +
                                       random_.draw_duration(0s, request_interval));
    const auto [shard_index, is_write] = request_cycle[index % request_cycle.size()];
    tasks_.spawn(run_request(shard_index, is_write));
  }
}

Task<> LoadGenerator::monitor_router(std::size_t router_index) {
  Session session(cluster_, recorder_.allocate_session_id(), {.attempt_timeout = 10s});
  session.select_router(router_index);
  while (true) {
    const CommandResult result =
        co_await session.run_command("admin", "{'hello': 1}", CommandKind::unrepeated);
    routers_[router_index].is_selectable = result.is_ok;
    co_await sleep_for(runtime_, monitor_interval);
  }
}

Task<> LoadGenerator::run_request(std::size_t shard_index, bool is_write) {
  const std::size_t index = timings_[shard_index].size();
  timings_[shard_index].push_back({cluster_.get_world().get_time(), Duration::max()});
  const Key key =
      static_cast<Key>(shard_index) * keys_per_shard + random_.draw_between(0, keys_per_shard - 1);
  const std::size_t router_index = select_router();
  Session& session = *co_await acquire_session(router_index);
  const bool is_redirected = shard_index == 0 && !redirection_.empty();
  is_write &= !is_redirected;
  write_counts_[key].sent_count += is_write ? 1 : 0;
  const CommandResult result = co_await session.run_command(
      database_name,
      is_write ? format_write(key, payload_bytes[shard_index])
               : fmt::sprintf("{'find': '%s', 'filter': {'_id': %d}, 'projection': {'payload': 0}}",
                              is_redirected ? redirection_ : collection, key),
      is_write ? CommandKind::retryable_write : CommandKind::primary_read);
  const bool has_succeeded = result.is_ok && result.get_reply().get("writeErrors").is_missing();
  write_counts_[key].acknowledged_count += is_write && has_succeeded ? 1 : 0;
  if (!has_succeeded) last_failure_ = session.get_last_failure();
  timings_[shard_index][index].end_time = cluster_.get_world().get_time();
  timings_[shard_index][index].has_succeeded = has_succeeded;
  Router& router = routers_[router_index];
  --router.busy_count;
  router.idle_sessions.push_back(&session);
  router.connection_released.notify_one();
}

// The less busy of two random routers, preferring a selectable one.
std::size_t LoadGenerator::select_router() {
  const std::size_t first = random_.draw_below(routers_.size());
  const std::size_t second = (first + 1) % routers_.size();
  const auto get_rank = [this](std::size_t index) {
    return std::pair(!routers_[index].is_selectable, routers_[index].busy_count);
  };
  return get_rank(second) < get_rank(first) ? second : first;
}

Task<Session*> LoadGenerator::acquire_session(std::size_t router_index) {
  Router& router = routers_[router_index];
  if (++router.busy_count > pool_size_) co_await router.connection_released.wait();
  if (router.idle_sessions.empty()) {
    router.idle_sessions.push_back(
        &sessions_.emplace_back(cluster_, recorder_.allocate_session_id(), RetryPolicy()));
  }
  Session* session = router.idle_sessions.back();
  router.idle_sessions.pop_back();
  session->select_router(router_index);
  co_return session;
}

std::string LoadGenerator::format_write(Key key, std::size_t byte_count) {
  const std::string_view payload =
      std::string_view(payload_source_).substr(random_.draw_below(byte_count), byte_count);
  return fmt::sprintf(
      "{'update': '%s', 'updates': [{'q': {'_id': %d}, 'u': {'$set': {'payload': '%s'}, '$inc': "
      "{'write_count': 1}}, 'upsert': true}]}",
      collection, key, payload);
}

}  // namespace waybill::simulation
