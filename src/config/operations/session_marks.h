#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/catalog/group_commit.h"
#include "config/context.h"
#include "messages/shard_administration.pb.h"
#include "runtime/task_group.h"
#include "storage/store/range_reader.h"

namespace waybill::config {

// Carries session marks from a dropped incarnation to the later ones of its name, so that a write
// retried across a drop is refused instead of applied twice. Neither the drop nor the next creation
// waits for all of them. Only for the primary.
class SessionMarks {
 public:
  explicit SessionMarks(const Context& context)
      : context_(context), commits_(context), tasks_(context.runtime) {}

  // Stores the marks of an incarnation that takes no more writes under the name.
  Task<Status> collect_marks(UncollectedMarks source);

  bool has_uncollected_marks(std::string_view collection) const {
    return !find_uncollected_marks(collection).empty();
  }

  // Installs the marks of `collection` on `owners` of `incarnation`, once they are collected.
  Task<Status> distribute_marks(std::string collection, IncarnationId incarnation,
                                std::vector<ShardId> owners);

  // A router that is about to create the collection names no incarnation.
  Task<Result<messages::ReadMarksReply>> read_inherited_marks(
      const messages::ReadInheritedMarksRequest& request, MonotonicTime deadline);

  // The waiting requests share log entries, and together take one turn among the other changes.
  Task<Result<messages::AbsentWriteReply>> record_absent_write(
      const messages::AbsentWriteRequest& request, MonotonicTime deadline);

  // Gives a shard the stored marks that no shard may hold: those that a removed or lost shard had,
  // or that a release before 0.2.0 purged. A recovery of the catalog then finds them.
  // Never returns.
  Task<> run_copies();

  // Removes old marks periodically. Never returns.
  Task<> run_expiry();

 private:
  // What the shards with uncollected marks of a name know of one session.
  struct ShardAnswers {
    std::vector<std::uint64_t> incarnations;
    std::optional<std::int64_t> highest_number;
  };

  struct AbsentWrite {
    messages::AbsentWriteRequest request;
    ShardAnswers answers;
    // Of the key of the session's mark.
    storage::Store::Pin pin;
    Condition finished;
    std::optional<Result<messages::AbsentWriteReply::Outcome>> outcome;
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
  Task<Status> copy_marks(ShardId shard);
  // Stores `marks` on `shard` under a new tombstone.
  Task<Status> copy_collection_marks(ShardId shard, std::span<const MarkRecord> marks);
  Task<Status> remove_expired_marks();
  // Defers while a collection called `name` is about to appear or has not quite gone.
  Status require_settled_name(const std::string& name) const;
  Task<> commit_absent_writes();
  // Adds the write's mark to `change` if it needs one.
  Result<messages::AbsentWriteReply::Outcome> plan_absent_write(const AbsentWrite& write,
                                                                CatalogChange& change) const;
  // Adds the cluster record, with the logged time and the next marks_version, to `change`.
  void add_cluster_record(CatalogChange& change) const;

  const Context& context_;
  // Those that have not been planned. One expires with its request.
  std::deque<std::weak_ptr<AbsentWrite>> absent_writes_;
  GroupCommit commits_;
  TaskGroup tasks_;
};

}  // namespace waybill::config
