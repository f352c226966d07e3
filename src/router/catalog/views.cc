#include "router/catalog/views.h"

#include "messages/collection_metadata.h"
#include "query/pipeline.h"
#include "query/validation/collection_options.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"
#include "router/read/compile_stages.h"

namespace waybill::router {
namespace {

constexpr ErrorCode graph_contains_cycle{5};

// A cycle through a join, or of two concurrent commands, fails its queries at max_view_depth.
Task<Status> check_sources(Context& context, std::string options, document::Collation collation) {
  const Request& request = context.request;
  for (int depth = 1; depth < max_view_depth; ++depth) {
    CO_ASSIGN_OR_RETURN(
        const std::string source,
        make_collection_name(request.database, DocumentView(options).get("viewOn")));
    if (source == request.collection_name)
      co_return make_error(graph_contains_cycle, "the view {} would depend on itself", source);
    CO_ASSIGN_OR_RETURN(const auto catalog, co_await list_collections(context, "", source));
    if (catalog.collections().empty() || !catalog.collections(0).metadata().is_view())
      co_return Status();
    const routing::CollectionMetadata& metadata = catalog.collections(0).metadata();
    CO_ASSIGN_OR_RETURN(const auto source_collation,
                        document::Collation::parse(DocumentView(metadata.collation())));
    if (source_collation != collation)
      co_return make_error(option_not_supported_on_view, "the view {} has another collation",
                           source);
    options = metadata.options();
  }
  co_return make_error(view_depth_exceeded, "views are nested more than {} levels deep",
                       max_view_depth);
}

}  // namespace

std::string read_view_options(Arguments& arguments) {
  return document::Builder()
      .append_value("viewOn", arguments.get_typed_value("viewOn", BsonType::string))
      .append_value("pipeline", arguments.get_typed_value("pipeline", BsonType::array))
      .finish();
}

Task<Status> check_view_options(Context& context, DocumentView options,
                                document::Collation collation) {
  CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, "a view"));
  if (options.get("viewOn").is_missing())
    co_return make_error(ErrorCode::invalid_options, "the option pipeline requires viewOn");
  if (options.get("viewOn").as_string().empty())
    co_return make_error(ErrorCode::bad_value, "viewOn cannot be empty");
  if (options.bytes().size() > query::max_collection_options_bytes) {
    co_return make_error(ErrorCode::invalid_options, "a view of {} bytes exceeds the limit of {}",
                         options.bytes().size(), query::max_collection_options_bytes);
  }
  const DocumentView stages = options.get("pipeline").as_document();
  for (const auto& [index, stage] : stages) {
    const std::string_view name =
        stage.is_document() ? stage.as_document().get_first_field().name : "";
    if (name == "$out" || name == "$merge" || name == "$changeStream" || name == "$documents")
      co_return make_error(option_not_supported_on_view, "a view cannot have the stage {}", name);
  }
  CO_RETURN_IF_ERROR(co_await compile_stages<query::PipelinePlan>(
      context, {"", collation}, stages.bytes(), query::split_pipeline));
  co_return co_await check_sources(context, std::string(options.bytes()), collation);
}

Task<Status> refuse_current_view(Context& context) {
  CO_ASSIGN_OR_RETURN(const CollectionView view,
                      co_await revalidate_collection(context, context.request.collection_name));
  co_return view.exists() ? messages::refuse_view(view.table->get_metadata()) : Status();
}

}  // namespace waybill::router
