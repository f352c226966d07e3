#include "backup/collection_loader.h"

#include <algorithm>
#include <deque>

#include "base/cluster_version.h"
#include "messages/config_methods.h"
#include "messages/restore.h"
#include "messages/shard_methods.h"
#include "messages/shard_record.h"
#include "runtime/executor.h"

namespace waybill::backup {
namespace {

constexpr std::size_t max_statements_per_request = 1000;
// A batch has about a mebibyte, and mostly waits for its compression and its commit. Further ones
// of the same file fill that time, unless there are enough other files.
constexpr std::size_t max_window_size = 4;

Result<std::vector<messages::Statement>> make_statements(const document::ShardKeyPattern& pattern,
                                                         std::vector<std::string> documents) {
  std::vector<messages::Statement> statements(documents.size());
  for (std::size_t index = 0; index < documents.size(); ++index) {
    messages::Statement& statement = statements[index];
    statement.set_index(index);
    ASSIGN_OR_RETURN(*statement.mutable_key(),
                     pattern.extract_document_key(document::DocumentView(documents[index])));
    statement.set_document(std::move(documents[index]));
  }
  return statements;
}

}  // namespace

// Inserts the batches of one file, several at once.
class CollectionLoader::FileLoad {
 public:
  // `loaded_batch_count` counts the leading batches that are inserted. They are skipped.
  FileLoad(CollectionLoader& loader, Load load, std::size_t window_size,
           std::uint64_t& loaded_batch_count)
      : loader_(loader),
        load_(load),
        window_size_(window_size),
        loaded_batch_count_(loaded_batch_count),
        session_prefix_(fmt::format("restore-{:x}-{:x}", loader.cluster_.runtime.generate_random(),
                                    loader.cluster_.runtime.generate_random())),
        batch_finished_(loader.cluster_.runtime),
        inserts_(loader.cluster_.runtime) {}

  Task<Status> add_batch(std::vector<std::string> documents) {
    CO_RETURN_IF_ERROR(load_.guard.count_expired(documents));
    if (++read_batch_count_ <= loaded_batch_count_) co_return Status();
    // The previous batch of this session has left the window.
    Session session{fmt::format("{}-{}", session_prefix_, read_batch_count_ % window_size_),
                    load_.is_resumed, static_cast<std::int64_t>(read_batch_count_)};
    inserts_.spawn_inline(
        insert_batch(std::move(session), std::move(documents), is_inserted_.emplace_back(false)));
    co_return co_await wait_until_below(window_size_);
  }

  // Suspends until the window has fewer than `batch_count` batches, or one has failed.
  Task<Status> wait_until_below(std::size_t batch_count) {
    while (failure_.ok() && is_inserted_.size() >= batch_count) co_await batch_finished_.wait();
    co_return failure_;
  }

 private:
  Task<> insert_batch(Session session, std::vector<std::string> documents, bool& is_inserted) {
    Status status = co_await loader_.insert_documents(std::move(session), std::move(documents));
    is_inserted = status.ok();
    if (failure_.ok()) failure_ = std::move(status);
    for (; !is_inserted_.empty() && is_inserted_.front(); is_inserted_.pop_front())
      ++loaded_batch_count_;
    batch_finished_.notify_all();
  }

  CollectionLoader& loader_;
  Load load_;
  std::size_t window_size_;
  std::uint64_t& loaded_batch_count_;
  std::uint64_t read_batch_count_ = 0;
  std::string session_prefix_;
  // The window: one element for each started batch after the first loaded_batch_count_.
  std::deque<bool> is_inserted_;
  Status failure_;
  Condition batch_finished_;
  TaskGroup inserts_;
};

Task<Status> CollectionLoader::refresh_routing() {
  namespace methods = messages::config_methods;
  Runtime& runtime = cluster_.runtime;
  routing::RoutingRequest request;
  request.set_name(name_);
  request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(
      const routing::RoutingReply reply,
      co_await call_with_retries(runtime, cluster_.config, methods::get_routing, request));
  routing::RoutingDelta full_map;
  if (!reply.exists() || !full_map.ParseFromString(reply.delta()) ||
      (table_ && (table_->get_incarnation() != IncarnationId{full_map.incarnation()} ||
                  table_->get_metadata().key_version() != full_map.metadata().key_version()))) {
    co_return make_error(ErrorCode::query_plan_killed,
                         "{} was dropped or sharded during its restore", name_);
  }
  CO_ASSIGN_OR_RETURN(routing::RoutingTable table, routing::RoutingTable::create(full_map));

  messages::ListShardsRequest list_request;
  list_request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(
      const messages::ListShardsReply listed,
      co_await call_with_retries(runtime, cluster_.config, methods::list_shards, list_request));
  available_shard_names_.clear();
  for (const messages::ShardRecord& shard : listed.shards()) {
    shards_.try_emplace(ShardId{shard.id()}, runtime, cluster_.client,
                        messages::make_replica_set(shard));
    if (!shard.is_draining()) available_shard_names_.push_back(shard.name());
  }
  if (!index_version_ && ClusterVersion{listed.cluster_version()} >= ClusterVersion::release_0_3)
    index_version_ = table.get_metadata().index_version();
  table_ = std::move(table);
  co_return Status();
}

Task<Status> CollectionLoader::load_files(const CollectionBackup& backup, Load load) {
  std::vector<Task<Status>> loads;
  auto& loaded_counts = *load.record.mutable_loaded_batch_counts();
  loaded_counts.Resize(backup.files_size(), 0);
  const std::size_t window_size = std::clamp<std::size_t>(
      max_parallel_task_count / std::max(backup.files_size(), 1), 1, max_window_size);
  // Neighbouring files hold one shard's ranges, so this order spreads the first loads over all.
  for (int first = 0; first < max_lane_count; ++first) {
    for (int index = first; index < backup.files_size(); index += max_lane_count)
      loads.push_back(load_file(backup.files(index), load, window_size, loaded_counts[index]));
  }
  return run_in_parallel(cluster_.runtime, std::move(loads));
}

Task<Status> CollectionLoader::load_file(const DocumentFile& file, Load load,
                                         std::size_t window_size,
                                         std::uint64_t& loaded_batch_count) {
  CHECK(file.size() == 0 || !file.batch_checksums().empty(), "{} has not been verified",
        file.name());
  FileLoad file_load(*this, load, window_size, loaded_batch_count);
  const DocumentHandler handler = std::bind_front(&FileLoad::add_batch, &file_load);
  CO_RETURN_IF_ERROR(
      co_await read_document_file(cluster_.runtime, load.directory, file, load.progress, &handler));
  co_return co_await file_load.wait_until_below(1);
}

Task<Status> CollectionLoader::insert_documents(Session session,
                                                std::vector<std::string> documents) {
  auto make = [pattern = pattern_, documents = std::move(documents)]() mutable {
    return make_statements(pattern, std::move(documents));
  };
  CO_ASSIGN_OR_RETURN(
      std::vector<messages::Statement> statements,
      co_await run_in_background(cluster_.runtime, ThreadPool::read, std::move(make)));
  if (index_version_ && co_await load_runs(statements)) session.ignores_duplicates = true;
  std::span<const messages::Statement> remaining = statements;
  while (!remaining.empty()) {
    const Result<int> executed_count = co_await send_statements(session, remaining);
    if (executed_count.ok()) {
      remaining = remaining.subspan(*executed_count);
    } else if (executed_count.error().code == ErrorCode::stale_routing) {
      CO_RETURN_IF_ERROR(co_await refresh_routing());
    } else {
      co_return executed_count.error();
    }
  }
  co_return Status();
}

Task<bool> CollectionLoader::load_runs(std::vector<messages::Statement>& statements) {
  std::vector<messages::Statement> skipped;
  bool has_failure = false;
  for (std::span remaining(statements); !remaining.empty();) {
    messages::RestoreDocumentsRequest request;
    request.set_index_version(*index_version_);
    const auto route = route_statements(remaining, *request.mutable_write());
    if (!route.ok()) {
      std::ranges::move(remaining, std::back_inserter(skipped));
      break;
    }
    auto& sent = *request.mutable_write()->mutable_statements();
    std::ranges::move(remaining.first(route->second), RepeatedPtrFieldBackInserter(&sent));
    remaining = remaining.subspan(route->second);
    const Result<messages::RestoreDocumentsReply> reply = co_await route->first->call_primary(
        messages::shard_methods::restore_documents, request,
        cluster_.runtime.get_deadline_after(request_timeout / 4));
    has_failure |= !reply.ok();
    for (int index = 0; index < sent.size(); ++index) {
      if (!reply.ok() || std::ranges::binary_search(reply->skipped_indexes(), index))
        skipped.push_back(std::move(sent[index]));
    }
    destroy_in_background(cluster_.runtime, std::move(request));
  }
  statements = std::move(skipped);
  co_return has_failure;
}

Result<std::pair<replication::ReplicaSetClient*, std::size_t>> CollectionLoader::route_statements(
    std::span<const messages::Statement> statements, messages::WriteRequest& request) {
  const ShardId owner = table_->find_owner(statements.front().key());
  const auto shard = shards_.find(owner);
  if (shard == shards_.end())
    return make_error(ErrorCode::stale_routing, "shard {} was removed", owner);
  request.mutable_header()->set_incarnation(to_underlying(table_->get_incarnation()));
  request.mutable_header()->set_routing_version(to_underlying(table_->get_version()));
  request.mutable_header()->set_shard_version(to_underlying(table_->get_shard_version(owner)));
  request.set_is_restore(true);
  std::size_t count = 1;
  while (count < std::min(statements.size(), max_statements_per_request) &&
         table_->find_owner(statements[count].key()) == owner) {
    ++count;
  }
  return std::pair(&shard->second, count);
}

Task<Result<int>> CollectionLoader::send_statements(
    const Session& session, std::span<const messages::Statement> statements) {
  messages::WriteRequest request;
  CO_ASSIGN_OR_RETURN(const auto route, route_statements(statements, request));
  request.mutable_identity()->set_session(session.id);
  request.mutable_identity()->set_transaction_number(session.transaction_number);
  for (const messages::Statement& statement : statements.first(route.second))
    *request.add_statements() = statement;
  CO_ASSIGN_OR_RETURN(
      const messages::WriteReply reply,
      co_await call_with_retries(cluster_.runtime, *route.first,
                                 messages::shard_methods::write_documents, request));
  const int executed_count = std::min(reply.results_size(), request.statements_size());
  for (int index = 0; index < executed_count; ++index) {
    const messages::StatementResult& result = reply.results(index);
    if (result.has_error() && !(session.ignores_duplicates &&
                                ErrorCode{result.error().code()} == ErrorCode::duplicate_key)) {
      co_return make_error(ErrorCode{result.error().code()}, "cannot insert into {}: {}", name_,
                           result.error().message());
    }
  }
  co_return executed_count;
}

}  // namespace waybill::backup
