#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/context.h"

namespace waybill::config {

// Carries session marks from a dropped incarnation to the later ones of its name, so that a write
// retried across a drop is refused instead of applied twice. Exists only on the primary.
class SessionMarks {
 public:
  explicit SessionMarks(const Context& context);

  // Stores the marks that `shards` hold for `incarnation`. Requires their tombstones.
  Task<Status> collect_marks(std::string collection, IncarnationId incarnation,
                             std::vector<ShardId> shards);

  // Installs the stored marks of `collection` on the first owners of `incarnation`.
  Task<Status> distribute_marks(std::string collection, IncarnationId incarnation,
                                std::vector<ShardId> owners);

  // Removes old marks periodically. Never returns.
  Task<> run_expiry();

 private:
  struct Mark {
    std::int64_t transaction_number = 0;
    std::int64_t write_time_ms = 0;
  };
  using MarksBySession = std::map<std::string, Mark>;

  Task<Status> merge_shard_marks(ShardId shard, IncarnationId incarnation, MarksBySession& marks);
  Task<Status> remove_stored_marks(const std::string& collection, MarksBySession& marks);
  Task<Status> remove_expired_marks();
  // Adds the cluster record, with the logged time and the next marks_version, to `change`.
  CatalogChange stamp_change(CatalogChange change) const;
  // Never ahead of real time: a failover loses the time that was not logged.
  std::int64_t get_logged_time_ms() const;

  const Context& context_;
  std::int64_t start_logged_time_ms_;
  MonotonicTime start_time_;
};

}  // namespace waybill::config
