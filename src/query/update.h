#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "document/shard_key_pattern.h"
#include "query/query_context.h"

namespace waybill::query {

// One statement of an update or findAndModify command.
struct UpdateStatement {
  // Resolves the positional operator `$` and seeds an upsert. It is not otherwise evaluated.
  DocumentView filter;
  // Update operators, a replacement document, or (is_pipeline) an array of stages.
  DocumentView update;
  bool is_pipeline = false;
  // A BSON array.
  DocumentView array_filters;
  bool is_upsert = false;
};

// What the bytes of an updated document do not show. Each List holds ascending offsets of values'
// payloads in the old document.
struct UpdateOffsets {
  using List = absl::InlinedVector<std::size_t, 2>;

  // The subdocuments and arrays that an operator such as $set assigned as a whole.
  List assigned;
  // The arrays that $push or a `$[]` path rewrote.
  List rewritten;
  // The values that, as in MongoDB, count as modified even if their bytes are the same.
  List modified;

  // Consecutive top-level fields of the old document that no operator names. A comparison of the
  // documents need not parse them.
  struct Run {
    std::size_t offset;
    std::size_t size;
  };
  absl::InlinedVector<Run, 3> copied_runs;
};

// The inputs and outputs of one application of an update, beside the documents.
struct UpdateApplication {
  // The value of $currentDate with $type "timestamp".
  std::uint64_t timestamp = 0;
  // The date of $currentDate, unless QueryContext::now_ms is later.
  std::int64_t date_ms = 0;
  // Output.
  UpdateOffsets offsets;
  // Output: a replacement or a pipeline gave fields that did not begin with `_id`. As in MongoDB,
  // that replaces the document even with an identical one.
  bool has_moved_id = false;
};

struct UpdateProgram;

// A compiled update. Results are ready to store: `_id` first, size and depth checked.
class Update {
 public:
  static Result<Update> compile(const UpdateStatement& statement, const QueryContext& context = {});

  // Returns the updated form of `document`, which must match the filter. The document counts as
  // modified if the bytes differ or `application` says so. Changing `_id` or a shard
  // key value fails with immutable_field, so the document key never changes.
  Result<std::string> apply(DocumentView document, const document::ShardKeyPattern& pattern,
                            UpdateApplication& application) const;

  // Returns the document that an upsert inserts. Its `_id` is `default_id` unless the filter or the
  // update sets one. Its shard key can differ from the filter's; take its key from the result.
  Result<std::string> build_upsert(ValueView default_id, UpdateApplication& application) const;

  bool is_replacement() const;

 private:
  explicit Update(std::shared_ptr<const UpdateProgram> program) : program_(std::move(program)) {}

  std::shared_ptr<const UpdateProgram> program_;
};

// True if `update`, which is not a pipeline, is a replacement document and not operators.
bool is_replacement_update(DocumentView update);

}  // namespace waybill::query
