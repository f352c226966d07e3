#pragma once

#include <array>
#include <deque>

#include "checker/stalls.h"
#include "simulation/client.h"

namespace waybill::simulation {

// An open-loop load on two shards, sent as a driver would: from a pool of connections, with one
// retry, and only to routers whose last `hello` succeeded. Each write replaces a document's payload
// and increments its counter. Shard 0 gets the large payloads.
class LoadGenerator {
 public:
  static constexpr std::size_t shard_count = 2;

  // `pool_size` is per router.
  LoadGenerator(Cluster& cluster, Recorder& recorder, std::size_t pool_size);

  Task<Status> create_collection();
  void start(Duration request_interval);
  // Until it is called with an empty name, shard 0's requests become reads of that collection.
  void redirect_requests(std::string collection_name) { redirection_ = std::move(collection_name); }
  // Requests that are still outstanding count as failed now.
  void stop();
  // Records a violation if a counter misses an acknowledged write or exceeds the writes sent.
  Task<> check_counters();

  const std::vector<checker::RequestTiming>& get_timings(std::size_t shard_index) const {
    return timings_[shard_index];
  }
  const std::string& get_last_failure() const { return last_failure_; }

 private:
  struct Router {
    explicit Router(Runtime& runtime) : connection_released(runtime) {}

    bool is_selectable = true;
    std::size_t busy_count = 0;
    std::vector<Session*> idle_sessions;
    Condition connection_released;
  };
  struct WriteCounts {
    std::int64_t sent_count = 0;
    std::int64_t acknowledged_count = 0;
  };

  Task<> generate_requests(Duration request_interval);
  Task<> monitor_router(std::size_t router_index);
  Task<> run_request(std::size_t shard_index, bool is_write);
  std::size_t select_router();
  Task<Session*> acquire_session(std::size_t router_index);
  std::string format_write(Key key, std::size_t byte_count);

  Cluster& cluster_;
  Recorder& recorder_;
  Runtime& runtime_;
  simulated_runtime::Random random_;
  std::size_t pool_size_;
  // Payloads are random parts of this text.
  std::string payload_source_;
  std::deque<Session> sessions_;
  std::deque<Router> routers_;
  std::array<std::vector<checker::RequestTiming>, shard_count> timings_;
  std::array<WriteCounts, key_count> write_counts_;
  std::string redirection_;
  std::string last_failure_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
