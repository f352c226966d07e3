#include "router/read/stage_sources.h"

#include <algorithm>
#include <list>

#include "query/aggregation/stage.h"
#include "query/aggregation/stage_check.h"
#include "query/aggregation/stage_list.h"
#include "router/auth/auth.h"
#include "router/protocol/namespace_name.h"
#include "router/read/compile_stages.h"
#include "router/read/pipeline_source.h"
#include "router/read/query_plan.h"

namespace waybill::router {
namespace {

// Each source owns and calls its input and its subquery, so this bounds the depth of the stack.
// Views multiply the limits on stages and on nested pipelines.
constexpr std::size_t max_nested_stage_count = 21'000;
constexpr ErrorCode nesting_too_deep{232};

// Returns the documents of its input, and then those of each subquery. Consecutive $unionWith
// stages share one, so that no call passes through all of them.
class UnionSource final : public DocumentSource {
 public:
  explicit UnionSource(SourcePointer input) : current_(std::move(input)) {}

  void add_subquery(SourcePointer subquery) {
    if (subquery->is_exhausted()) return;
    const std::size_t byte_count = subquery->get_buffered_bytes();
    waiting_bytes_ += byte_count;
    waiting_.emplace_back(std::move(subquery), byte_count);
  }

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override {
    if (current_->is_exhausted()) {
      current_ = std::move(waiting_.front().first);
      waiting_bytes_ -= waiting_.front().second;
      waiting_.pop_front();
      if (allows_packing_) current_->allow_packing();
    }
    return current_->fetch_documents(context, requested_count, output);
  }
  void allow_packing() override {
    allows_packing_ = true;
    current_->allow_packing();
  }
  bool is_exhausted() const override { return waiting_.empty() && current_->is_exhausted(); }
  std::size_t get_buffered_bytes() const override {
    return current_->get_buffered_bytes() + waiting_bytes_;
  }

 private:
  SourcePointer current_;
  // Each subquery that has not been fetched from, and its buffered bytes.
  std::list<std::pair<SourcePointer, std::size_t>> waiting_;
  std::size_t waiting_bytes_ = 0;
  bool allows_packing_ = false;
};

Task<Result<SourcePointer>> open_pipeline(Context& context, const QueryScope& scope,
                                          SourcePointer input, std::string stages) {
  const auto compile = [resources = get_stage_resources(context, scope.allows_disk_use)](
                           DocumentView owned_stages, const query::QueryContext& query_context) {
    return query::Pipeline::compile(owned_stages, query_context, resources);
  };
  CO_ASSIGN_OR_RETURN(query::Pipeline pipeline, co_await compile_stages<query::Pipeline>(
                                                    context, scope.environment, stages, compile));
  co_return std::make_unique<PipelineSource>(context.services.runtime, std::move(input),
                                             std::move(pipeline), stages.size());
}

// `stages` has the join, and the next stage if there is one.
Task<Result<SourcePointer>> open_join(Context& context, const QueryScope& scope,
                                      SourcePointer input, std::string stages) {
  const auto compile = [](DocumentView owned_stages, const query::QueryContext& query_context) {
    const std::vector<document::Field> fields = query::get_stage_fields(owned_stages).value();
    return fields.front().name == "$lookup"
               ? query::compile_lookup(fields, query_context)
               : query::compile_graph_lookup(fields.front().value, query_context);
  };
  using JoinPointer = std::unique_ptr<query::Join>;
  CO_ASSIGN_OR_RETURN(JoinPointer join, co_await compile_stages<JoinPointer>(
                                            context, scope.environment, stages, compile));
  CO_ASSIGN_OR_RETURN(std::string collection_name,
                      resolve_foreign_collection(context, scope, join->get_collection()));
  co_return make_join_source(context, scope, std::move(collection_name), std::move(input),
                             std::move(join));
}

Task<Result<SourcePointer>> open_union(Context& context, const QueryScope& scope,
                                       SourcePointer input, ValueView operand) {
  CO_ASSIGN_OR_RETURN(const query::NestedPipeline nested, query::parse_union_pipeline(operand));
  CO_ASSIGN_OR_RETURN(const std::string collection_name,
                      resolve_foreign_collection(context, scope, nested.collection));
  query::Subquery subquery{.let_variables = scope.environment.let_variables};
  CO_ASSIGN_OR_RETURN(
      subquery.plan, co_await compile_stages<query::PipelinePlan>(
                         context, scope.environment, nested.stages.bytes(), query::split_pipeline));
  CO_ASSIGN_OR_RETURN(SourcePointer source,
                      co_await open_subquery(context, scope, collection_name, std::move(subquery)));
  if (dynamic_cast<UnionSource*>(input.get()) == nullptr)
    input = std::make_unique<UnionSource>(std::move(input));
  static_cast<UnionSource&>(*input).add_subquery(std::move(source));
  co_return input;
}

// Opens the first source of `stages`, and removes its stages.
Task<Result<SourcePointer>> open_next_source(Context& context, const QueryScope& scope,
                                             SourcePointer input,
                                             std::span<const document::Field>& stages) {
  const std::span<const document::Field> all_stages = stages;
  const std::span<const document::Field> pure_stages = query::get_leading_pure_stages(stages);
  stages = stages.subspan(std::max<std::size_t>(pure_stages.size(), 1));
  if (!pure_stages.empty())
    return open_pipeline(context, scope, std::move(input), query::encode_stages(pure_stages));
  const auto& [name, operand] = all_stages.front();
  if (name == "$unionWith") return open_union(context, scope, std::move(input), operand);
  if (name == "$facet")
    return open_facet_source(context, scope, std::move(input), operand.as_document());
  return open_join(context, scope, std::move(input),
                   query::encode_stages(all_stages.first(stages.empty() ? 1 : 2)));
}

}  // namespace

bool may_have_subqueries(DocumentView stages) {
  return std::ranges::any_of(stages, [](const document::Field& stage) {
    return query::is_router_stage(stage.value.as_document().get_first_field().name);
  });
}

Task<Result<SourcePointer>> open_stages(Context& context, const QueryScope& scope,
                                        SourcePointer input, DocumentView stages) {
  CO_ASSIGN_OR_RETURN(const std::vector<document::Field> fields, query::get_stage_fields(stages));
  QueryScope nested_scope = scope;
  nested_scope.enclosing_stage_count += fields.size();
  if (nested_scope.enclosing_stage_count > max_nested_stage_count) {
    co_return make_error(
        nesting_too_deep,
        "a pipeline and those that enclose it, with their views, have more than {} stages",
        max_nested_stage_count);
  }
  for (std::span<const document::Field> remaining(fields); !remaining.empty();) {
    CO_ASSIGN_OR_RETURN(
        input, co_await open_next_source(context, nested_scope, std::move(input), remaining));
    co_await yield_if_needed(context.services.runtime);
  }
  co_return input;
}

Result<std::string> resolve_foreign_collection(const Context& context, const QueryScope& scope,
                                               std::string_view collection) {
  if (collection.empty()) return std::string();
  // The first stage, such as $collStats, may have needed a lesser privilege.
  RETURN_IF_ERROR(auth::authorize(context, security::Privilege::read, scope.database));
  return make_collection_name(scope.database, document::Value::make_string(collection));
}

Task<Result<SourcePointer>> open_subquery(Context& context, const QueryScope& scope,
                                          const std::string& collection_name,
                                          query::Subquery subquery) {
  QueryPlan plan{collection_name.empty() ? scope.database + ".$cmd.aggregate" : collection_name,
                 scope.read};
  plan.collation = scope.environment.collation;
  plan.view_depth = scope.view_depth;
  plan.enclosing_stage_count = scope.enclosing_stage_count;
  plan.enclosing_join = scope.enclosing_join;
  plan.pinned_clock_offset = scope.pinned_clock_offset;
  plan.allows_disk_use = scope.allows_disk_use;
  plan.scan.set_let_variables(std::move(subquery.let_variables));
  adopt_pipeline(std::move(subquery.plan), plan);
  co_return co_await open_source(context, plan);
}

}  // namespace waybill::router
