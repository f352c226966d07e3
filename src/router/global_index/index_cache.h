#pragma once

#include <map>
#include <memory>
#include <vector>

#include "query/index_specification.h"
#include "replication/replica_set_client.h"
#include "routing/routing_table.h"
#include "runtime/task_group.h"

namespace waybill::router {

// The global indexes that a router knows. The list may be stale: an entry collection refuses
// look-ups unless it is complete, and a query without an index asks every shard, whose replies
// state the list's version.
class GlobalIndexCache {
 public:
  struct Index {
    std::uint64_t id = 0;
    query::IndexSpecification specification;
    std::string entry_collection_name;
  };
  using IndexList = std::shared_ptr<const std::vector<Index>>;

  GlobalIndexCache(Runtime& runtime, replication::ReplicaSetClient& config_client)
      : runtime_(runtime), config_client_(config_client), tasks_(runtime, WorkClass::point) {}

  // Returns null if it knows none.
  IndexList find_indexes(const routing::RoutingTable& table) const;
  // `metadata` lists the built indexes.
  void install_metadata(const routing::CollectionMetadata& metadata);
  // Loads the list in the background unless it has that index_version.
  void observe_version(std::string_view collection_name, IncarnationId incarnation,
                       std::uint64_t version);
  // For an index whose entry collection is gone.
  void remove_index(const routing::RoutingTable& table, std::uint64_t id);

 private:
  struct Entry {
    IncarnationId incarnation{};
    std::uint64_t version = 0;
    IndexList indexes;
    bool is_loading = false;
  };

  Task<> load_indexes(std::string collection_name);

  Runtime& runtime_;
  replication::ReplicaSetClient& config_client_;
  std::map<std::string, Entry, std::less<>> entries_;
  TaskGroup tasks_;
};

}  // namespace waybill::router
