#include <algorithm>

#include "document/json.h"
#include "messages/collection_metadata.h"
#include "router/catalog/catalog_documents.h"
#include "router/commands/handlers.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"

namespace waybill::router {
namespace {

namespace methods = messages::config_methods;
using document::ShardKeyPattern;

Error make_not_sharded_error(std::string_view name) {
  return make_error(ErrorCode::namespace_not_sharded, "Collection {} is not sharded.", name);
}

// Fills a request from the command's arguments, with keys encoded under `pattern`.
template <typename Request>
using RequestEncoder = Status (*)(Arguments& arguments, const ShardKeyPattern& pattern,
                                  Request& request);

// Sends a request that changes ranges, and encodes it again if the collection was replaced.
template <typename Request>
Task<Status> change_ranges(Context& context,
                           rpc::Method<Request, messages::CollectionChangeReply> method,
                           RequestEncoder<Request> encode_request) {
  const std::string& name = context.request.collection_name;
  Arguments& arguments = context.request.arguments;
  while (true) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await revalidate_collection(context, name));
    if (!view.exists()) co_return make_not_sharded_error(name);
    Request request;
    *request.mutable_collection() = messages::make_reference(view.table->get_metadata());
    CO_RETURN_IF_ERROR(encode_request(arguments, *view.pattern, request));
    Result<messages::CollectionChangeReply> reply = co_await call_config(context, method, request);
    if (!reply.ok() && reply.error().code == ErrorCode::stale_routing) continue;
    if (!reply.ok()) co_return std::move(reply).error();
    co_await observe_collection_change(context, name, *reply);
    co_return {};
  }
}

Result<std::string> encode_bound(const ShardKeyPattern& pattern, ValueView bound) {
  if (bound.is_document()) return pattern.encode_bound(bound.as_document());
  return make_error(ErrorCode::type_mismatch, "range bound {} is not an object",
                    document::format_value(bound));
}

Result<document::KeyInterval> encode_bounds(const ShardKeyPattern& pattern, DocumentView bounds) {
  if (bounds.count_fields() != 2)
    return make_error(ErrorCode::bad_value, "bounds must be [min, max]");
  document::KeyInterval interval;
  auto bound = bounds.begin();
  ASSIGN_OR_RETURN(interval.min, encode_bound(pattern, bound->value));
  ++bound;
  ASSIGN_OR_RETURN(interval.max, encode_bound(pattern, bound->value));
  if (interval.empty()) return make_error(ErrorCode::bad_value, "bounds: min must be below max");
  return interval;
}

Result<std::string> encode_find_key(const ShardKeyPattern& pattern, DocumentView filter) {
  const std::optional<query::PointKey> point = query::select_point_key(filter, pattern);
  if (!point) {
    return make_error(ErrorCode::shard_key_not_found, "no shard key found in find={}",
                      document::format_value(filter.as_value()));
  }
  return std::string(point->is_document_key ? pattern.get_shard_key(point->key) : point->key);
}

Status add_split_key(const ShardKeyPattern& pattern, ValueView middle,
                     messages::SplitRangesRequest& request) {
  ASSIGN_OR_RETURN(std::string key, encode_bound(pattern, middle));
  // The ends of the key space are bounds already.
  if (key != document::key_space_min && key != document::key_space_max)
    request.add_split_keys(std::move(key));
  return {};
}

Status encode_split(Arguments& arguments, const ShardKeyPattern& pattern,
                    messages::SplitRangesRequest& request) {
  const DocumentView middle = arguments.get_document("middle");
  const DocumentView middles = arguments.get_array("middles");
  const DocumentView filter = arguments.get_document("find");
  const DocumentView bounds = arguments.get_array("bounds");
  RETURN_IF_ERROR(arguments.finish());
  if (std::ranges::count(
          std::array{middle.empty(), middles.empty(), filter.empty(), bounds.empty()}, false) !=
      1) {
    return make_error(ErrorCode::invalid_options,
                      "split requires exactly one of middle, middles, find and bounds");
  }
  if (!middle.empty()) return add_split_key(pattern, middle.as_value(), request);
  for (const auto& [index, element] : middles)
    RETURN_IF_ERROR(add_split_key(pattern, element, request));
  if (!filter.empty()) {
    ASSIGN_OR_RETURN(*request.mutable_find_key(), encode_find_key(pattern, filter));
  } else if (!bounds.empty()) {
    ASSIGN_OR_RETURN(const document::KeyInterval interval, encode_bounds(pattern, bounds));
    request.set_find_key(interval.min);
  }
  return {};
}

Status encode_merge(Arguments& arguments, const ShardKeyPattern& pattern,
                    messages::MergeRangesRequest& request) {
  arguments.require_fields({"bounds"});
  const DocumentView bounds = arguments.get_array("bounds");
  RETURN_IF_ERROR(arguments.finish());
  ASSIGN_OR_RETURN(const document::KeyInterval interval, encode_bounds(pattern, bounds));
  request.set_min(interval.min);
  request.set_max(interval.max);
  return {};
}

Status read_recipient(Arguments& arguments, std::string_view field,
                      messages::MoveRangeRequest& request) {
  arguments.require_fields({field});
  request.mutable_recipient()->assign(arguments.get_string(field));
  // A range of any size can move, and the donor's copy is deleted as the move is logged.
  arguments.ignore_fields(
      {"forceJumbo", "waitForDelete", "_waitForDelete", "secondaryThrottle", "_secondaryThrottle"});
  return arguments.finish();
}

Status encode_move_range(Arguments& arguments, const ShardKeyPattern& pattern,
                         messages::MoveRangeRequest& request) {
  const DocumentView min = arguments.get_document("min");
  const DocumentView max = arguments.get_document("max");
  RETURN_IF_ERROR(read_recipient(arguments, "toShard", request));
  if (min.empty() && max.empty())
    return make_error(ErrorCode::invalid_options, "moveRange requires min or max");
  if (!min.empty()) {
    ASSIGN_OR_RETURN(*request.mutable_min(), pattern.encode_bound(min));
  }
  if (!max.empty()) {
    ASSIGN_OR_RETURN(const std::string key, pattern.encode_bound(max));
    if (key <= request.min())
      return make_error(ErrorCode::bad_value, "moveRange: min must be below max");
    request.set_max(key);
  }
  return {};
}

Status encode_move_chunk(Arguments& arguments, const ShardKeyPattern& pattern,
                         messages::MoveRangeRequest& request) {
  const DocumentView filter = arguments.get_document("find");
  const DocumentView bounds = arguments.get_array("bounds");
  RETURN_IF_ERROR(read_recipient(arguments, "to", request));
  if (filter.empty() == bounds.empty()) {
    return make_error(ErrorCode::invalid_options,
                      "moveChunk requires exactly one of find and bounds");
  }
  if (!filter.empty()) {
    ASSIGN_OR_RETURN(*request.mutable_find_key(), encode_find_key(pattern, filter));
    return {};
  }
  ASSIGN_OR_RETURN(const document::KeyInterval interval, encode_bounds(pattern, bounds));
  request.set_min(interval.min);
  request.set_max(interval.max);
  return {};
}

// Keys hold the bytes of strings. As in MongoDB, the client must state that if it differs from the
// collection's default.
Task<Status> check_shard_key_collation(Context& context,
                                       std::optional<document::Collation> collation) {
  if (collation && collation->is_simple()) co_return Status();
  if (!collation) {
    CO_ASSIGN_OR_RETURN(const CollectionView view,
                        co_await revalidate_collection(context, context.request.collection_name));
    if (view.get_collation().empty()) co_return Status();
  }
  co_return make_error(ErrorCode::bad_value,
                       "the shard key of {} requires the option collation: {{locale: 'simple'}}",
                       context.request.collection_name);
}

// As in MongoDB, `bound` may have only the first fields of the shard key, and the others are
// MinKey.
Result<std::string> encode_zone_bound(const ShardKeyPattern& pattern, DocumentView bound) {
  document::Builder completed;
  auto field = bound.begin();
  bool is_prefix = !bound.empty();
  for (const auto& [path, kind] : pattern.get_document()) {
    if (field == bound.end()) {
      completed.append_value(path, document::min_key_value);
      continue;
    }
    is_prefix &= field->name == path;
    completed.append_value(path, field->value);
    ++field;
  }
  if (is_prefix && field == bound.end())
    return pattern.encode_bound(DocumentView(completed.finish()));
  return make_error(ErrorCode::shard_key_not_found, "the bound {} is no prefix of the shard key {}",
                    document::to_json(bound), document::to_json(pattern.get_document()));
}

Status encode_zone_range(Arguments& arguments, const ShardKeyPattern& pattern,
                         messages::UpdateZoneRangeRequest& request) {
  arguments.require_fields({"min", "max"});
  const DocumentView min = arguments.get_document("min");
  const DocumentView max = arguments.get_document("max");
  const ValueView zone = arguments.get_value("zone");
  RETURN_IF_ERROR(arguments.finish());
  if (!zone.is_null() && (!zone.is_string() || zone.as_string().empty())) {
    return make_error(ErrorCode::bad_value,
                      "updateZoneKeyRange.zone must be a zone's name, or null to remove the range");
  }
  messages::ZoneRange& range = *request.mutable_range();
  if (zone.is_string()) range.mutable_zone()->assign(zone.as_string());
  ASSIGN_OR_RETURN(*range.mutable_min(), encode_zone_bound(pattern, min));
  ASSIGN_OR_RETURN(*range.mutable_max(), encode_zone_bound(pattern, max));
  if (range.min() < range.max()) return {};
  return make_error(ErrorCode::bad_value, "updateZoneKeyRange: min must be below max");
}

}  // namespace

Task<Status> run_update_zone_key_range(Context& context) {
  CO_RETURN_IF_ERROR(co_await require_finalized_upgrade(context, "updateZoneKeyRange"));
  co_return co_await change_ranges(context, methods::update_zone_range, encode_zone_range);
}

Task<Status> run_enable_sharding(Context& context) {
  const ValueView target = context.request.target;
  const std::string_view database = target.is_string() ? target.as_string() : "";
  messages::EnableShardingRequest request;
  request.mutable_database()->assign(database);
  request.mutable_primary_shard()->assign(context.request.arguments.get_string("primaryShard"));
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_RETURN_IF_ERROR(validate_database_name(database));
  CO_RETURN_IF_ERROR(check_name_is_utf8(database));
  CO_RETURN_IF_ERROR(co_await call_config(context, methods::enable_sharding, request));
  co_return {};
}

Task<Status> run_shard_collection(Context& context) {
  const std::string& name = context.request.collection_name;
  Arguments& arguments = context.request.arguments;
  CO_RETURN_IF_ERROR(check_collection_is_writable(name));
  arguments.require_fields({"key"});
  const DocumentView key = arguments.get_document("key");
  messages::ShardCollectionRequest request;
  request.set_name(name);
  request.set_is_unique(arguments.get_boolean_or_number("unique"));
  const std::int64_t range_count = arguments.get_count("numInitialChunks").value_or(0);
  arguments.refuse_fields({"presplitHashedZones", "timeseries"});
  const std::optional<document::Collation> collation = arguments.get_collation();
  CO_RETURN_IF_ERROR(arguments.finish());
  if (range_count > messages::max_initial_range_count) {
    co_return make_error(ErrorCode::invalid_options, "numInitialChunks={} exceeds {}", range_count,
                         messages::max_initial_range_count);
  }
  CO_RETURN_IF_ERROR(co_await check_shard_key_collation(context, collation));
  request.set_initial_range_count(range_count);
  CO_ASSIGN_OR_RETURN(const ShardKeyPattern pattern, ShardKeyPattern::parse(key));
  request.mutable_shard_key()->assign(pattern.get_document().bytes());
  CO_ASSIGN_OR_RETURN(const auto change,
                      co_await call_config(context, methods::shard_collection, request));
  co_await observe_collection_change(context, name, change);
  context.reply.append_string("collectionsharded", name);
  co_return {};
}

Task<Status> run_split(Context& context) {
  return change_ranges(context, methods::split_ranges, encode_split);
}

Task<Status> run_merge_chunks(Context& context) {
  return change_ranges(context, methods::merge_ranges, encode_merge);
}

Task<Status> run_move_range(Context& context) {
  return change_ranges(context, methods::move_range, encode_move_range);
}

Task<Status> run_move_chunk(Context& context) {
  return change_ranges(context, methods::move_range, encode_move_chunk);
}

Task<Status> run_get_shard_version(Context& context) {
  const std::string& name = context.request.collection_name;
  context.request.arguments.refuse_fields({"fullMetadata"});
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_RETURN_IF_ERROR(co_await auth::confirm_authorization(context));
  CO_ASSIGN_OR_RETURN(const CollectionView view, co_await revalidate_collection(context, name));
  if (!view.exists() || !view.table->get_metadata().is_sharded()) {
    co_return make_not_sharded_error(name);
  }
  context.reply.append_timestamp("version", make_version_timestamp(view.table->get_version()))
      .append_object_id("versionEpoch",
                        make_collection_epoch(to_underlying(view.table->get_incarnation())));
  co_return {};
}

}  // namespace waybill::router
