#include "router/write/legacy_insert.h"

#include <algorithm>

#include "document/value.h"
#include "router/write/statement_encoding.h"

namespace waybill::router {
namespace {

// Commit b21c06d numbered incarnations from 1. Later releases derive them from the time.
constexpr IncarnationId max_legacy_incarnation{UINT32_MAX};
// A larger batch has keys on nearly every shard.
constexpr std::size_t max_listed_key_count = 256;

// Returns a superset of the keys that the command's documents have with derived `_id`s.
IntervalSet select_derived_keys(const document::ShardKeyPattern& pattern,
                                const WriteCommand& command) {
  if (pattern.get_fields().front().path != "_id" ||
      command.statements.size() > max_listed_key_count) {
    return IntervalSet(1);
  }
  IntervalSet intervals;
  for (std::size_t index = 0; index < command.statements.size(); ++index) {
    std::string prefix;
    pattern.append_field_key(
        prefix, 0,
        document::Value::make_object_id(command.generated_values->derive_object_id(index)));
    intervals.push_back(document::make_prefix_interval(prefix));
  }
  document::normalize_intervals(intervals);
  return intervals;
}

}  // namespace

Task<std::optional<bool>> detect_legacy_insert(Context& context, Dispatcher& dispatcher,
                                               const CollectionView& view,
                                               const WriteCommand& command) {
  const routing::RoutingTable& table = *view.table;
  const auto fields = view.pattern->get_fields();
  if (table.get_incarnation() > max_legacy_incarnation ||
      std::ranges::count(fields, "_id", &document::ShardKeyPattern::KeyField::path) == 0) {
    co_return false;
  }
  const routing::RoutingPosition position = table.get_position();
  const std::vector<ShardPart> parts = context.services.partitioner.partition_intervals(
      table, select_derived_keys(*view.pattern, command));
  std::vector<messages::LocateRequest> requests(parts.size());
  std::vector<Task<Result<messages::LocateReply>>> calls;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    messages::LocateRequest& request = requests[index];
    dispatcher.fill_header(table, parts[index].shard, *request.mutable_header());
    fill_identity(command.identity, *request.mutable_identity());
    request.set_statement_index(max_statement_count);
    calls.push_back(dispatcher.call_primary(messages::shard_methods::locate_document,
                                            parts[index].shard, request));
  }
  const std::vector<Result<messages::LocateReply>> replies =
      co_await await_calls(context.services.runtime, std::move(calls));
  bool is_complete = table.get_position() == position;
  bool is_legacy = false;
  for (const Result<messages::LocateReply>& reply : replies) {
    is_complete &= reply.ok();
    if (!reply.ok()) dispatcher.record_failure(reply.error());
    is_legacy |= reply.ok() && reply->has_unbounded_writes();
  }
  if (!is_complete) co_return std::nullopt;
  co_return is_legacy;
}

}  // namespace waybill::router
