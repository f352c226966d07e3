#include "router/commands/merge_stage.h"

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <set>

#include "document/validation.h"
#include "messages/collection_metadata.h"
#include "query/aggregation/merge_specification.h"
#include "router/auth/auth.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"
#include "router/read/compile_stages.h"
#include "router/read/evaluation_step.h"
#include "router/write/write_executor.h"

namespace waybill::router {
namespace {

using query::MergeSpecification;
using MatchedAction = MergeSpecification::MatchedAction;
using UnmatchedAction = MergeSpecification::UnmatchedAction;

constexpr ErrorCode no_unique_index{51190};
constexpr ErrorCode no_matching_document{13113};
constexpr std::size_t max_batch_count = 4096;

struct MergedDocument {
  std::string document;
  MergeSpecification::Update update;
  // Set if its insert has met a duplicate key.
  std::optional<messages::WriteError> insert_error;
};
using Batch = std::vector<MergedDocument>;

// Sets or checks the fields of `on`, which must identify one document on one shard. Returns the
// collation under which they are unique, or nullopt for the target's default.
Result<std::optional<document::Collation>> resolve_paths(
    const routing::CollectionMetadata& metadata, document::Collation collation,
    MergeSpecification& merge) {
  ASSIGN_OR_RETURN(const auto pattern,
                   document::ShardKeyPattern::parse(DocumentView(metadata.shard_key())));
  std::set<std::string> key_paths{"_id"};
  for (const auto& field : pattern.get_fields()) key_paths.insert(field.path);
  if (merge.paths.empty()) merge.paths.assign(key_paths.begin(), key_paths.end());
  if (std::ranges::equal(merge.paths, key_paths)) {
    // A shard key compares bytes, whatever the default is.
    return metadata.is_sharded() ? std::optional(document::Collation()) : std::nullopt;
  }
  // On a sharded collection, each unique index starts with the shard key.
  ASSIGN_OR_RETURN(const auto indexes, messages::parse_indexes(metadata));
  for (const query::IndexSpecification& index : indexes) {
    std::set<std::string> index_paths;
    for (const query::IndexField& field : index.fields) index_paths.insert(field.path);
    if (index.is_unique && index.partial_filter.empty() && index.get_collation() == collation &&
        std::ranges::equal(merge.paths, index_paths)) {
      return std::optional(collation);
    }
  }
  return make_error(no_unique_index,
                    "$merge.on must be the shard key and _id of {}, or the fields of a unique "
                    "index with the collation of the pipeline",
                    metadata.name());
}

// Turns documents into statements, in the background.
struct Preparation {
  // Returns false once the batch is full or the input is used up.
  Result<bool> prepare_document() {
    std::string document = std::move(input.front());
    input.pop_front();
    const DocumentView view(document);
    if (view.get("_id").is_missing() && std::ranges::count(merge.paths, "_id") > 0) {
      document = document::move_id_first(view, document::Value::make_object_id(ids.back()));
      ids.pop_back();
    }
    RETURN_IF_ERROR(query::check_result_size(document));
    ASSIGN_OR_RETURN(MergeSpecification::Update update, merge.make_update(DocumentView(document)));
    batch_bytes += document.size() + update.change.size();
    batch.push_back({std::move(document), std::move(update)});
    return !is_batch_complete();
  }

  bool is_batch_complete() const {
    return input.empty() || batch.size() == max_batch_count ||
           batch_bytes >= work_sizes::batch_bytes;
  }

  MergeSpecification merge;
  std::deque<std::string> input;
  // One for each document that the batch can take.
  std::vector<document::ObjectId> ids;
  Batch batch;
  std::size_t batch_bytes = 0;
};

// Each document first tries to update its match. Those without one are inserted, and one that then
// meets a duplicate key, of its own batch or of another writer, tries to update again.
class MergeWriter {
 public:
  MergeWriter(Context& context, std::string target, MergeSpecification merge,
              DocumentView let_variables, std::optional<document::Collation> collation,
              bool bypasses_validation)
      : context_(context),
        target_(std::move(target)),
        matched_action_(merge.matched_action),
        unmatched_action_(merge.unmatched_action),
        let_variables_(let_variables),
        collation_(collation),
        bypasses_validation_(bypasses_validation),
        preparation_(std::make_shared<Preparation>(std::move(merge))) {}
  MergeWriter(const MergeWriter&) = delete;
  MergeWriter& operator=(const MergeWriter&) = delete;
  ~MergeWriter() { destroy_in_background(context_.services.runtime, std::move(preparation_)); }

  bool may_have_written() const { return may_have_written_; }

  Task<Status> write_documents(std::vector<std::string> documents) {
    Preparation& preparation = *preparation_;
    preparation.input.assign(std::move_iterator(documents.begin()),
                             std::move_iterator(documents.end()));
    while (!preparation.input.empty()) {
      while (preparation.ids.size() < std::min(max_batch_count, preparation.input.size()))
        preparation.ids.push_back(context_.services.generate_object_id());
      while (!preparation.is_batch_complete()) {
        CO_RETURN_IF_ERROR(co_await run_evaluation_step(
            context_, std::bind_front(&Preparation::prepare_document, preparation_)));
      }
      CO_RETURN_IF_ERROR(
          context_.query_memory.raise_charge(2 * std::exchange(preparation.batch_bytes, 0)));
      for (Batch batch = std::exchange(preparation.batch, {}); !batch.empty();) {
        if (matched_action_ != MatchedAction::fail)
          CO_RETURN_IF_ERROR(co_await update_matches(batch));
        if (!batch.empty()) CO_RETURN_IF_ERROR(co_await insert_documents(batch));
      }
    }
    co_return Status();
  }

 private:
  WriteCommand begin_command() const {
    return {.is_ordered = false,
            .replaces_empty_timestamps = false,
            .bypasses_validation = bypasses_validation_,
            .let_variables = let_variables_};
  }

  Task<Status> execute_command(WriteCommand& command) {
    // The write path takes its collection from the request.
    context_.request.collection_name.swap(target_);
    const absl::Cleanup restore_name = [this] { context_.request.collection_name.swap(target_); };
    Status status = co_await execute_write(context_, command);
    may_have_written_ |= std::ranges::any_of(command.statements, may_have_been_applied);
    co_return status;
  }

  Error report_error(const messages::WriteError& error) {
    context_.error_details = error.details();
    return {ErrorCode{error.code()}, "$merge failed: " + error.message()};
  }

  // Leaves the documents that are to be inserted.
  Task<Status> update_matches(Batch& batch) {
    WriteCommand command = begin_command();
    for (const MergedDocument& merged : batch) {
      command.statements.push_back({.kind = messages::STATEMENT_KIND_UPDATE,
                                    .document = DocumentView(merged.update.change),
                                    .filter = DocumentView(merged.update.filter),
                                    .collation = collation_,
                                    .is_pipeline = matched_action_ == MatchedAction::pipeline});
    }
    CO_RETURN_IF_ERROR(co_await execute_command(command));
    Batch unmatched;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const messages::StatementResult& result = *command.statements[index].result;
      if (result.has_error()) co_return report_error(result.error());
      if (result.count() > 0 || unmatched_action_ == UnmatchedAction::discard) continue;
      if (unmatched_action_ == UnmatchedAction::fail) {
        co_return make_error(no_matching_document, "a result of $merge matches no document of {}",
                             target_);
      }
      // The duplicate was in another unique index.
      if (batch[index].insert_error) co_return report_error(*batch[index].insert_error);
      unmatched.push_back(std::move(batch[index]));
    }
    batch = std::move(unmatched);
    co_return Status();
  }

  // Leaves the documents that have met a duplicate key.
  Task<Status> insert_documents(Batch& batch) {
    WriteCommand command = begin_command();
    for (const MergedDocument& merged : batch)
      command.statements.push_back({.document = DocumentView(merged.document)});
    CO_RETURN_IF_ERROR(co_await execute_command(command));
    Batch duplicates;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const messages::StatementResult& result = *command.statements[index].result;
      if (!result.has_error()) continue;
      if (ErrorCode{result.error().code()} != ErrorCode::duplicate_key ||
          matched_action_ == MatchedAction::fail) {
        co_return report_error(result.error());
      }
      duplicates.emplace_back(std::move(batch[index])).insert_error = result.error();
    }
    batch = std::move(duplicates);
    co_return Status();
  }

  Context& context_;
  std::string target_;
  MatchedAction matched_action_;
  UnmatchedAction unmatched_action_;
  DocumentView let_variables_;
  std::optional<document::Collation> collation_;
  bool bypasses_validation_;
  // Shared with the job of a step, which outlives this object if the command is cancelled.
  std::shared_ptr<Preparation> preparation_;
  bool may_have_written_ = false;
};

Result<std::string> authorize_target(const Context& context, const MergeSpecification& merge,
                                     bool bypasses_validation) {
  const std::string_view database =
      merge.database.empty() ? context.request.database : merge.database;
  RETURN_IF_ERROR(validate_database_name(database));
  RETURN_IF_ERROR(auth::authorize(context, security::Privilege::write, database));
  // A duplicate key's error quotes the key.
  RETURN_IF_ERROR(auth::authorize(context, security::Privilege::read, database));
  if (bypasses_validation)
    RETURN_IF_ERROR(auth::authorize(context, security::Privilege::db_admin, database));
  ASSIGN_OR_RETURN(std::string target,
                   make_collection_name(database, document::Value::make_string(merge.collection)));
  RETURN_IF_ERROR(check_collection_is_writable(target));
  return target;
}

}  // namespace

Task<Status> run_merge_stage(Context& context, const QueryPlan& plan, DocumentSource& source,
                             ValueView operand) {
  if (context.request.transaction_number)
    co_return make_error(ErrorCode{50768}, "aggregate with $merge does not accept txnNumber");
  const auto parse = [](DocumentView holder, const query::QueryContext& query_context) {
    return MergeSpecification::parse(holder.get_first_field().value, query_context);
  };
  const std::string holder = document::Builder().append_value("", operand).finish();
  CO_ASSIGN_OR_RETURN(
      MergeSpecification merge,
      co_await compile_stages<MergeSpecification>(
          context, {plan.scan.let_variables(), plan.get_collation()}, holder, parse));
  const bool bypasses_validation = context.request.body.get("bypassDocumentValidation").is_truthy();
  CO_ASSIGN_OR_RETURN(std::string target, authorize_target(context, merge, bypasses_validation));
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, "", target));
  routing::CollectionMetadata metadata;
  metadata.set_name(target);
  metadata.set_shard_key(std::string(document::ShardKeyPattern().get_document().bytes()));
  if (!catalog.collections().empty()) metadata = catalog.collections(0).metadata();
  CO_ASSIGN_OR_RETURN(const auto collation, resolve_paths(metadata, plan.get_collation(), merge));

  context.admission.is_bulk = true;
  MergeWriter writer(context, std::move(target), std::move(merge),
                     DocumentView(plan.scan.let_variables()), collation, bypasses_validation);
  Status status;
  while (status.ok() && !source.is_exhausted()) {
    std::vector<std::string> documents;
    status = co_await source.fetch_documents(context, 0, documents);
    if (status.ok()) status = co_await writer.write_documents(std::move(documents));
  }
  // The error may not claim that nothing was applied, and no driver may repeat the command.
  if (!status.ok() && writer.may_have_written()) status.error().outcome_unknown = true;
  co_return status;
}

}  // namespace waybill::router
