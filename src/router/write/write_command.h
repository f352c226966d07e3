#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>

#include "messages/shard.pb.h"
#include "router/context.h"
#include "router/write/generated_values.h"

namespace waybill::router {

// One statement of insert, update, delete or findAndModify. The views point into the request.
struct WriteStatement {
  messages::StatementKind kind = messages::STATEMENT_KIND_INSERT;
  // The document to insert, or the update.
  DocumentView document;
  DocumentView filter;
  DocumentView array_filters;
  DocumentView sort;
  DocumentView projection;
  std::string hint;
  // Absent: the collection's.
  std::optional<document::Collation> collation;
  messages::ReturnedDocument returned_document = messages::RETURNED_DOCUMENT_NONE;
  bool is_pipeline = false;
  bool is_upsert = false;
  bool is_multi = false;

  // Owns `sort` if the filter's $near implies that.
  std::shared_ptr<const std::string> near_sort;
  // For a large `document`: the result of copy_large_document, which the next encoding takes.
  std::string document_copy;
  // Of a retryable write that the current catalog refuses. It becomes the result unless a shard has
  // the record of an earlier attempt.
  std::shared_ptr<const Error> refusal;
  // An attempt may have been applied, and no later one has been answered.
  bool is_in_doubt = false;
  // Its shard has refused it for lack of disk space, and has no retry record of it.
  bool is_refused_for_space = false;
  // Without a shard key: an attempt has begun.
  bool has_searched = false;
  // Set once the outcome is known.
  std::optional<messages::StatementResult> result;
};

inline bool may_have_been_applied(const WriteStatement& statement) {
  return statement.is_in_doubt || (statement.result && statement.result->count() > 0);
}

struct WriteCommand {
  absl::InlinedVector<WriteStatement, 1> statements;
  bool is_ordered = true;
  // False (bypassEmptyTsReplacement) keeps a top-level Timestamp(0, 0) of a whole document.
  bool replaces_empty_timestamps = true;
  bool bypasses_validation = false;
  DocumentView let_variables;

  // execute_write sets these.
  WriteIdentity identity;
  std::optional<GeneratedValues> generated_values;
  // The high bits of the last attempt number of any statement without a shard key. A shard keeps
  // one attempt number per command, so each must exceed those of the statements that have ended.
  std::uint64_t locate_round = 0;
  // A statement has searched all shards, which then refuse indexed_attempt.
  bool has_searched_all_shards = false;
  // See find_write_candidates.
  std::uint64_t run_nonce = 0;
  bool is_first_indexed_run = false;
};

// Each parses the current command and checks that no argument remains.
Result<WriteCommand> parse_insert(Request& request);
Result<WriteCommand> parse_update(Request& request);
Result<WriteCommand> parse_delete(Request& request);
Result<WriteCommand> parse_find_and_modify(Request& request);

// Fails if `command` has an option that needs more than the privilege to write.
Status authorize_options(const Context& context, const WriteCommand& command);

inline constexpr std::size_t max_statement_count = 100'000;

}  // namespace waybill::router
