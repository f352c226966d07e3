#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/context.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// Carries session marks from a dropped incarnation to the later ones of its name, so that a write
// retried across a drop is refused instead of applied twice. Only for the primary.
class SessionMarks {
 public:
  explicit SessionMarks(const Context& context) : context_(context) {}

  // Stores the marks that `shards` hold for `incarnation`. Requires their tombstones.
  Task<Status> collect_marks(std::string collection, messages::ReadMarksRequest request,
                             std::vector<ShardId> shards);

  // Installs the stored marks of `collection` on the first owners of `incarnation`.
  Task<Status> distribute_marks(std::string collection, IncarnationId incarnation,
                                std::vector<ShardId> owners);

  Task<Result<messages::AbsentWriteReply>> record_absent_write(
      const messages::AbsentWriteRequest& request, MonotonicTime deadline);

  // Removes old marks periodically. Never returns.
  Task<> run_expiry();

 private:
  struct Mark {
    std::int64_t transaction_number = 0;
    std::int64_t write_time_ms = 0;
  };
  using MarksBySession = std::map<std::string, Mark>;

  Task<Status> merge_shard_marks(ShardId shard, messages::ReadMarksRequest request,
                                 MarksBySession& marks);
  Task<Status> remove_stored_marks(const std::string& collection, MarksBySession& marks);
  Task<Status> remove_expired_marks();
  // Requires that the key of the session's mark is pinned.
  Plan plan_absent_write(const messages::AbsentWriteRequest& request,
                         messages::AbsentWriteReply& reply) const;
  // Adds the cluster record, with the logged time and the next marks_version, to `change`.
  CatalogChange add_cluster_record(CatalogChange change) const;

  const Context& context_;
};

}  // namespace waybill::config
