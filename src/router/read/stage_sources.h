#pragma once

// The router's part of a pipeline, as a chain of sources: a PipelineSource for each sequence of
// pure stages, and one of its own for each stage that can read a collection.

#include <memory>
#include <span>
#include <string>

#include "query/join/join.h"
#include "router/protocol/request.h"
#include "router/read/compile_stages.h"
#include "router/read/document_source.h"

namespace waybill::router {

using SourcePointer = std::unique_ptr<DocumentSource>;

// What subqueries report to their join.
struct EnclosingJoin {
  // A view that one of them reads draws random numbers, so no two input documents may share it.
  bool has_random_view = false;
  // Null unless the join is part of another's subquery.
  std::shared_ptr<EnclosingJoin> parent;
};

// What a query passes on to its stages and their subqueries.
struct QueryScope {
  std::string database;
  ReadSettings read;
  StageEnvironment environment;
  bool allows_disk_use = true;
  int view_depth = 0;
  std::shared_ptr<EnclosingJoin> enclosing_join;
  // Of the first command, which pinned $$NOW. A later one may be the first to use it, in a view.
  std::optional<AgreedClock::Offset> pinned_clock_offset;
  // The router's stages in the pipelines that enclose these stages, through views too.
  std::size_t enclosing_stage_count = 0;
};

// True if a stage of the BSON array `stages` can read a collection.
bool may_have_subqueries(DocumentView stages);

// `stages` is a BSON array that query::check_stages has accepted.
Task<Result<SourcePointer>> open_stages(Context& context, const QueryScope& scope,
                                        SourcePointer input, DocumentView stages);

// Returns the full name of a collection that a stage names, or an empty one for an empty
// `collection`. Fails unless the user may read it.
Result<std::string> resolve_foreign_collection(const Context& context, const QueryScope& scope,
                                               std::string_view collection);

// `collection_name` is a result of resolve_foreign_collection.
Task<Result<SourcePointer>> open_subquery(Context& context, const QueryScope& scope,
                                          const std::string& collection_name,
                                          query::Subquery subquery);

SourcePointer make_join_source(Context& context, QueryScope scope, std::string collection_name,
                               SourcePointer input, std::unique_ptr<query::Join> join);
Task<Result<SourcePointer>> open_facet_source(Context& context, const QueryScope& scope,
                                              SourcePointer input, DocumentView facets);

}  // namespace waybill::router
