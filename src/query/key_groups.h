#pragma once

// A $group whose key includes the shard key. The documents of one shard key value are consecutive
// in a scan in key order. So a shard has the whole of every group of a batch, except those of its
// first and last shard key, and runs the following stages on them itself.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "document/shard_key_pattern.h"
#include "query/pipeline.h"

namespace waybill::query {

// BSON arrays.
struct KeyGroupPlan {
  // A shard may pass the state of a whole group through these, instead of returning it.
  std::string finishing_stages;
  // They take any mixture of states and results of finishing_stages.
  std::string router_stages;
};

// Returns the paths of the stored document that are parts of the key of the $group in
// PipelinePlan::shard_stages.
std::vector<std::string_view> list_group_key_paths(DocumentView shard_stages);

// The arguments are those of a PipelinePlan under the simple collation. Returns nullopt unless the
// key of its $group includes every field of `pattern`.
std::optional<KeyGroupPlan> plan_key_groups(DocumentView shard_stages, DocumentView router_stages,
                                            const document::ShardKeyPattern& pattern);

// Runs KeyGroupPlan::finishing_stages for one batch of a scan in key order.
class GroupFinisher {
 public:
  explicit GroupFinisher(Pipeline finishing_stages) : stages_(std::move(finishing_stages)) {}

  // Call it before each push to `shard_stages`, with the document's `shard_key`. If that differs
  // from the last, it empties `shard_stages`.
  Status begin_document(std::string_view shard_key, Pipeline& shard_stages,
                        std::vector<std::string>& output);
  // Ends the batch. The caller returns the states that remain in `shard_stages`.
  Status finish(std::vector<std::string>& output) { return stages_.finish(output); }
  std::size_t get_memory_bytes() const { return stages_.get_memory_bytes(); }

 private:
  Pipeline stages_;
  std::string shard_key_;
  // Of the distinct shard keys so far.
  std::size_t key_count_ = 0;
  std::vector<std::string> states_;
};

}  // namespace waybill::query
