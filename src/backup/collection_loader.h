#pragma once

#include <map>
#include <memory>
#include <optional>

#include "backup/expiry_guard.h"
#include "backup/job.h"
#include "document/shard_key_pattern.h"
#include "messages/collection_metadata.h"
#include "messages/config.pb.h"
#include "messages/shard.pb.h"
#include "routing/routing_table.h"

namespace waybill::backup {

// Inserts documents into one existing collection, directly on the owning shards.
class CollectionLoader {
 public:
  CollectionLoader(ClusterAccess cluster, std::string name, document::ShardKeyPattern pattern)
      : cluster_(cluster), name_(std::move(name)), pattern_(std::move(pattern)) {}

  // Loads the routing table and the shards. Fails if the collection was dropped since the last
  // call.
  Task<Status> refresh_routing();
  // These require a successful refresh_routing.
  messages::CollectionReference make_reference() const {
    return messages::make_reference(table_->get_metadata());
  }
  const std::vector<std::string>& get_available_shard_names() const {
    return available_shard_names_;
  }

  IncarnationId get_incarnation() const { return table_->get_incarnation(); }

  struct Load {
    const std::string& directory;
    Progress& progress;
    // Sees every document, also those that an earlier attempt has inserted.
    ExpiryGuard& guard;
    RestoreRecord::Collection& record;
    // An earlier attempt may have inserted more than `record` says.
    bool is_resumed;
  };

  // Inserts the documents of `backup`.
  Task<Status> load_files(const CollectionBackup& backup, Load load);

 private:
  // One sequence of insert_documents calls, with at most one in progress.
  struct Session {
    std::string id;
    bool ignores_duplicates = false;
    std::int64_t transaction_number = 0;
  };
  class FileLoad;

  // `window_size` batches are inserted at once.
  Task<Status> load_file(const DocumentFile& file, Load load, std::size_t window_size,
                         std::uint64_t& loaded_batch_count);
  Task<Status> insert_documents(Session session, std::vector<std::string> documents);
  // Sends `statements` with restore_documents, and leaves those that need an ordinary write.
  // Returns true if some of them may have been inserted all the same.
  Task<bool> load_runs(std::vector<messages::Statement>& statements);
  // Sends the leading statements that have one owner, and returns how many were executed.
  Task<Result<int>> send_statements(const Session& session,
                                    std::span<const messages::Statement> statements);
  // Returns how many of the first `statements` go in one request, and fills its header.
  Result<std::pair<replication::ReplicaSetClient*, std::size_t>> route_statements(
      std::span<const messages::Statement> statements, messages::WriteRequest& request);

  ClusterAccess cluster_;
  std::string name_;
  document::ShardKeyPattern pattern_;
  std::optional<routing::RoutingTable> table_;
  std::map<ShardId, replication::ReplicaSetClient> shards_;
  std::vector<std::string> available_shard_names_;
  // Of the collection before the load. Nullopt until the cluster can log compressed runs.
  std::optional<std::uint64_t> index_version_;
};

}  // namespace waybill::backup
