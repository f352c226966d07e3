#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/context.h"
#include "messages/shard_administration.pb.h"
#include "storage/range_reader.h"

namespace waybill::config {

// Carries session marks from a dropped incarnation to the later ones of its name, so that a write
// retried across a drop is refused instead of applied twice. Neither the drop nor the next creation
// waits for all of them. Only for the primary.
class SessionMarks {
 public:
  explicit SessionMarks(const Context& context) : context_(context) {}

  // Stores the marks of an incarnation that takes no more writes under the name.
  Task<Status> collect_marks(UncollectedMarks source);

  // Installs the marks of `collection` on `owners` of `incarnation`, once they are collected.
  Task<Status> distribute_marks(std::string collection, IncarnationId incarnation,
                                std::vector<ShardId> owners);

  Task<Result<messages::ReadMarksReply>> read_inherited_marks(
      const messages::ReadInheritedMarksRequest& request, MonotonicTime deadline);

  Task<Result<messages::AbsentWriteReply>> record_absent_write(
      const messages::AbsentWriteRequest& request, MonotonicTime deadline);

  // Removes old marks periodically. Never returns.
  Task<> run_expiry();

 private:
  // What the shards with uncollected marks of a name know of one session.
  struct ShardAnswers {
    std::vector<std::uint64_t> incarnations;
    std::optional<std::int64_t> highest_number;
  };

  std::vector<UncollectedMarks> find_uncollected_marks(std::string_view collection) const;
  Task<Status> collect_shard_marks(const UncollectedMarks& source, ShardId shard);
  Task<Status> store_higher_marks(const std::string& collection,
                                  const messages::ReadMarksReply& reply);
  // Read the stored mark afterwards: a shard forgets its marks once they are stored.
  Task<Result<ShardAnswers>> ask_shards(std::string collection, std::string session);
  Task<Result<storage::Store::Pin>> pin_mark(std::string_view collection, std::string_view session);
  // Requires that the mark's key is pinned.
  std::optional<MarkRecord> find_stored_mark(std::string_view collection,
                                             std::string_view session) const;
  Task<Result<messages::ReadMarksReply>> read_chunk(storage::RangeReader& reader);
  Task<Status> remove_expired_marks();
  // Requires that the key of the session's mark is pinned.
  Plan plan_absent_write(const messages::AbsentWriteRequest& request, const ShardAnswers& answers,
                         messages::AbsentWriteReply& reply) const;
  // Adds the cluster record, with the logged time and the next marks_version, to `change`.
  CatalogChange add_cluster_record(CatalogChange change) const;

  const Context& context_;
};

}  // namespace waybill::config
