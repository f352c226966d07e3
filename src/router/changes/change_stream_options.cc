#include "router/changes/change_stream_options.h"

#include <algorithm>
#include <array>

#include "query/text/score_stages.h"
#include "query/text/search.h"
#include "router/auth/auth.h"

namespace waybill::router {
namespace {

constexpr ErrorCode several_resume_options_code{40674};
// The stages that keep no state between events, so that a stream can resume anywhere.
constexpr std::array<std::string_view, 7> allowed_stages{
    "$match", "$project", "$addFields", "$set", "$unset", "$replaceRoot", "$replaceWith"};

Result<std::string> select_scope(Context& context, bool is_cluster_wide, bool has_collection) {
  const Request& request = context.request;
  if (is_cluster_wide) {
    if (has_collection || request.database != "admin") {
      return make_error(ErrorCode::invalid_options,
                        "allChangesForCluster requires {{aggregate: 1}} on the admin database");
    }
    RETURN_IF_ERROR(auth::authorize(context, security::Privilege::read, security::all_databases));
    return std::string();
  }
  if (request.database == "admin" || request.database == "config" || request.database == "local") {
    return make_error(ErrorCode::invalid_namespace,
                      "$changeStream may not be opened on the internal {} database",
                      request.database);
  }
  return has_collection ? request.collection_name : fmt::format("{}.", request.database);
}

Result<std::optional<ResumeToken>> read_start(Arguments& arguments) {
  const ValueView resume_after = arguments.get_typed_value("resumeAfter", BsonType::document);
  const ValueView start_after = arguments.get_typed_value("startAfter", BsonType::document);
  const ValueView start_time =
      arguments.get_typed_value("startAtOperationTime", BsonType::timestamp);
  if (std::ranges::count(std::array{resume_after, start_after, start_time}, false,
                         &ValueView::is_missing) > 1) {
    return make_error(several_resume_options_code,
                      "only one of resumeAfter, startAfter and startAtOperationTime is allowed");
  }
  if (!start_time.is_missing()) {
    return ResumeToken::make_unconfirmed(
        HybridTime{std::max<std::uint64_t>(start_time.as_timestamp(), 2) - 1});
  }
  const ValueView token = resume_after.is_missing() ? start_after : resume_after;
  if (token.is_missing()) return std::nullopt;
  ASSIGN_OR_RETURN(const ResumeToken start, ResumeToken::parse(token.as_document()));
  if (start.is_invalidation && !resume_after.is_missing()) {
    return make_error(ErrorCode::invalid_resume_token,
                      "resumeAfter cannot resume after an invalidate event; use startAfter");
  }
  return start;
}

}  // namespace

Status check_change_stream_stages(DocumentView stages) {
  for (const auto& [index, stage] : stages) {
    if (!stage.is_document() || stage.as_document().empty()) continue;
    const auto [name, operand] = stage.as_document().get_first_field();
    if (name == "$match" && operand.is_document() &&
        !query::text::find_text_operand(operand.as_document()).is_missing()) {
      return make_error(ErrorCode{17313}, "$text is not permitted in a $changeStream pipeline");
    }
    if (query::text::reads_score(operand))
      return make_error(ErrorCode{40218}, "a change event has no text score");
    if (std::ranges::find(allowed_stages, name) == allowed_stages.end()) {
      return make_error(ErrorCode::illegal_operation,
                        "{} is not permitted in a $changeStream pipeline", name);
    }
  }
  return {};
}

Result<ChangeStreamOptions> read_change_stream_options(Context& context, ValueView options,
                                                       bool has_collection) {
  if (!options.is_document()) {
    return make_error(ErrorCode::type_mismatch, "$changeStream requires an object");
  }
  Arguments arguments("$changeStream", options.as_document());
  ChangeStreamOptions result;
  ASSIGN_OR_RETURN(result.start, read_start(arguments));
  result.is_resumed =
      result.start && options.as_document().get("startAtOperationTime").is_missing();
  const bool is_cluster_wide = arguments.get_boolean("allChangesForCluster");
  const std::string_view full_document = arguments.get_choice(
      "fullDocument", {"default", "updateLookup", "whenAvailable", "required"});
  const std::string_view before_change =
      arguments.get_choice("fullDocumentBeforeChange", {"off", "whenAvailable", "required"});
  arguments.refuse_booleans({"showExpandedEvents"});
  RETURN_IF_ERROR(arguments.finish());
  result.looks_up_updates = full_document == "updateLookup";
  if (!result.looks_up_updates && full_document != "default") {
    return make_unsupported_error(fmt::format("fullDocument: \"{}\"", full_document));
  }
  if (before_change != "off") {
    return make_unsupported_error("fullDocumentBeforeChange");
  }
  if (context.request.read.preference == ReadPreference::secondary) {
    return make_unsupported_error("$changeStream with read preference secondary");
  }
  ASSIGN_OR_RETURN(result.scope, select_scope(context, is_cluster_wide, has_collection));
  return result;
}

}  // namespace waybill::router
