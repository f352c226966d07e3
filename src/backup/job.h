#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "backup/manifest.pb.h"
#include "messages/catalog_command.h"
#include "replication/replica_set_client.h"

namespace waybill::backup {

// What a running backup, verification or restore has done so far.
struct Progress {
  std::string step;
  std::uint64_t document_count = 0;
  std::uint64_t byte_count = 0;
  // Zero if unknown.
  std::uint64_t total_byte_count = 0;
  // What the operator must know when the job has ended.
  std::vector<std::string> notices;

  void start_step(std::string name, std::uint64_t total_bytes = 0) {
    *this = {std::move(name), 0, 0, total_bytes, std::move(notices)};
  }
};

// The cluster that a job works on. The references outlive the job.
struct ClusterAccess {
  Runtime& runtime;
  rpc::Client& client;
  replication::ReplicaSetClient& config;
};

// A file is scanned, compressed and synced in turn, so a shard is copied to several at once.
inline constexpr int max_lane_count = 4;
inline constexpr std::size_t max_parallel_task_count = 64;

// How long one request is retried through elections and restarts.
inline constexpr Duration request_timeout = 60s;

// Returns the hybrid time after the config primary has advanced it to its agreed wall time.
Task<Result<HybridTime>> read_cluster_time(ClusterAccess cluster);

// True while the config service has not finished the repair of a shard that may have lost entries.
// Until then, the shard's documents may contradict the catalog, which may lack some of its losses.
Task<Result<bool>> is_under_repair(Runtime& runtime, replication::ReplicaSetClient& shard);

// Returns the members as peers that answer only while their set has the identifier of
// `replica_set`.
std::vector<rpc::Peer> list_peers(const replication::ReplicaSet& replica_set);

// Runs `tasks`, up to `limit` at a time. At the first failure, cancels the others and returns it.
Task<Status> run_in_parallel(Runtime& runtime, std::vector<Task<Status>> tasks,
                             std::size_t limit = max_parallel_task_count);

// Writes a copy of `record` to `path`, in order with the other jobs of ThreadPool::bulk.
Task<Status> save_record(Runtime& runtime, std::string path,
                         const google::protobuf::MessageLite& record);

// Runs `task` and the endless `companion`, until either fails or `task` ends.
Task<Status> run_beside(Runtime& runtime, Task<Status> task, Task<Status> companion);

// Runs `task`, and saves `record` every two seconds meanwhile. Fails if either does.
Task<Status> run_with_checkpoints(Runtime& runtime, Task<Status> task, const std::string& path,
                                  const google::protobuf::MessageLite& record);

using DocumentHandler = std::function<Task<Status>(std::vector<std::string> documents)>;

// Passes the file's documents to `handler`, if there is one, in batches, and verifies the checksum.
// Returns DocumentReader::get_summary.
Task<Result<DocumentFile>> read_document_file(Runtime& runtime, const std::string& directory,
                                              const DocumentFile& file, Progress& progress,
                                              const DocumentHandler* handler);

// Sends an idempotent request to a primary. Repeats it after every transient failure, until
// `timeout` has passed without progress of a catalog command.
template <typename Request, typename Reply>
Task<Result<Reply>> call_with_retries(Runtime& runtime, replication::ReplicaSetClient& set,
                                      rpc::Method<Request, Reply> method,
                                      const std::type_identity_t<Request>& request,
                                      Duration timeout = request_timeout) {
  MonotonicTime deadline = runtime.get_deadline_after(timeout);
  auto call = messages::make_repeatable_call(runtime, set, method, request);
  while (true) {
    const MonotonicTime attempt_deadline =
        std::min(deadline, runtime.get_deadline_after(request_timeout / 4));
    Result<Reply> reply = co_await call.call_primary(attempt_deadline);
    if (messages::CommandRequest<Request> && !reply.ok() &&
        runtime.get_monotonic_time() < attempt_deadline &&
        messages::is_progress_report(reply.error())) {
      deadline = runtime.get_deadline_after(timeout);
    }
    if (reply.ok() || !is_internal_code(reply.error().code) ||
        reply.error().code == ErrorCode::stale_routing ||
        reply.error().code == ErrorCode::wrong_peer || runtime.get_monotonic_time() >= deadline) {
      co_return reply;
    }
    co_await sleep_for(runtime, 100ms);
  }
}

}  // namespace waybill::backup
