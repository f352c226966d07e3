#include "backup/job.h"

#include "backup/backup_files.h"
#include "config/topology/shard_registration.h"
#include "messages/node_methods.h"
#include "messages/shard_methods.h"
#include "runtime/executor.h"

namespace waybill::backup {
namespace {

constexpr Duration checkpoint_interval = 2s;

Task<> record_failure(Task<Status> task, Status& first_failure) {
  Status status = co_await task;
  if (first_failure.ok()) first_failure = std::move(status);
}

Task<> read_batch(Runtime& runtime, std::shared_ptr<DocumentReader> reader,
                  Result<std::vector<std::string>>& batch) {
  batch = co_await run_in_background(runtime, ThreadPool::read,
                                     [reader] { return reader->read_documents(); });
}

Task<Status> save_periodically(Runtime& runtime, const std::string& path,
                               const google::protobuf::MessageLite& record) {
  while (true) {
    co_await sleep_for(runtime, checkpoint_interval);
    CO_RETURN_IF_ERROR(co_await save_record(runtime, path, record));
  }
}

}  // namespace

Task<Result<DocumentFile>> read_document_file(Runtime& runtime, const std::string& directory,
                                              const DocumentFile& file, Progress& progress,
                                              const DocumentHandler* handler) {
  FileSystem& file_system = runtime.get_file_system();
  CO_ASSIGN_OR_RETURN(
      DocumentReader opened,
      co_await run_in_background(runtime, ThreadPool::read, [&file_system, directory, file] {
        return DocumentReader::open(file_system, directory, file);
      }));
  const auto reader = std::make_shared<DocumentReader>(std::move(opened));
  Result<std::vector<std::string>> next = std::vector<std::string>();
  co_await read_batch(runtime, reader, next);
  while (true) {
    CO_ASSIGN_OR_RETURN(std::vector<std::string> documents, std::move(next));
    if (documents.empty()) co_return reader->get_summary();
    progress.document_count += documents.size();
    for (const std::string& document : documents) progress.byte_count += document.size();
    TaskGroup read_ahead(runtime);
    read_ahead.spawn_inline(read_batch(runtime, reader, next));
    if (handler != nullptr) CO_RETURN_IF_ERROR(co_await (*handler)(std::move(documents)));
    co_await read_ahead.wait_until_below(1);
  }
}

Task<Result<HybridTime>> read_cluster_time(ClusterAccess cluster) {
  CO_RETURN_IF_ERROR(
      co_await call_with_retries(cluster.runtime, cluster.config, messages::read_clock_method, {}));
  co_return cluster.runtime.get_hybrid_clock().get_time();
}

Task<Result<bool>> is_under_repair(Runtime& runtime, replication::ReplicaSetClient& shard) {
  const messages::ReadCatalogRequest request = config::make_short_catalog_request();
  CO_ASSIGN_OR_RETURN(
      const messages::ShardCatalog catalog,
      co_await call_with_retries(runtime, shard, messages::shard_methods::read_catalog, request));
  co_return catalog.awaits_confirmation();
}

std::vector<rpc::Peer> list_peers(const replication::ReplicaSet& replica_set) {
  std::vector<rpc::Peer> peers;
  for (const replication::Member& member : replica_set.members()) {
    peers.push_back({member.name(), member.address(), replica_set.id()});
  }
  return peers;
}

Task<Status> run_in_parallel(Runtime& runtime, std::vector<Task<Status>> tasks, std::size_t limit) {
  Status status;
  // A member serves a call in its caller's class.
  TaskGroup group(runtime, WorkClass::bulk);
  for (Task<Status>& task : tasks) {
    co_await group.wait_until_below(limit);
    if (!status.ok()) break;
    group.spawn(record_failure(std::move(task), status));
  }
  while (status.ok() && group.get_task_count() > 0) {
    co_await group.wait_until_below(group.get_task_count());
  }
  co_return status;
}

Task<Status> save_record(Runtime& runtime, std::string path,
                         const google::protobuf::MessageLite& record) {
  const std::shared_ptr<google::protobuf::MessageLite> copy(record.New());
  copy->CheckTypeAndMergeFrom(record);
  FileSystem& file_system = runtime.get_file_system();
  co_return co_await run_in_background(runtime, ThreadPool::bulk, [&file_system, path, copy] {
    return write_record(file_system, path, *copy);
  });
}

Task<Status> run_beside(Runtime& runtime, Task<Status> task, Task<Status> companion) {
  Status status;
  TaskGroup group(runtime);
  group.spawn(record_failure(std::move(task), status));
  group.spawn(record_failure(std::move(companion), status));
  co_await group.wait_until_below(2);
  co_return status;
}

Task<Status> run_with_checkpoints(Runtime& runtime, Task<Status> task, const std::string& path,
                                  const google::protobuf::MessageLite& record) {
  return run_beside(runtime, std::move(task), save_periodically(runtime, path, record));
}

}  // namespace waybill::backup
