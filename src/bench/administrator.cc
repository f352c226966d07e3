#include "bench/administrator.h"

#include <algorithm>
#include <limits>
#include <set>

#include "bench/collection_marker.h"
#include "document/value.h"

namespace waybill::bench {
namespace {

using document::Builder;
using document::DocumentView;
using document::ValueView;

constexpr std::size_t max_middles_per_command = 10'000;
constexpr std::uint64_t max_position = std::numeric_limits<std::uint64_t>::max();

std::string copy_string(ValueView value) {
  return value.is_string() ? std::string(value.as_string()) : "";
}

Range parse_range(DocumentView chunk, const std::vector<std::string>& shards) {
  const auto get_bound = [&](std::string_view name) {
    return chunk.get(name).is_document() ? chunk.get(name).as_document() : DocumentView();
  };
  Range range;
  range.min = get_bound("min").bytes();
  range.max = get_bound("max").bytes();
  range.shard = std::ranges::find(shards, copy_string(chunk.get("shard"))) - shards.begin();
  range.first_position =
      ShipmentCodec::parse_key(get_bound("min").get_first_field().value).value_or(0);
  // For MaxKey, the subtraction wraps around to the highest position.
  range.last_position =
      ShipmentCodec::parse_key(get_bound("max").get_first_field().value).value_or(0) - 1;
  return range;
}

}  // namespace

Task<Status> Administrator::run_simple_command(std::string_view name) {
  session_.begin_command().append_int32(name, 1);
  CO_RETURN_IF_ERROR(co_await run_admin_command());
  co_return Status();
}

Task<Result<bool>> Administrator::stop_balancer() {
  session_.begin_command().append_int32("balancerStatus", 1);
  CO_ASSIGN_OR_RETURN(const DocumentView reply, co_await run_admin_command());
  if (copy_string(reply.get("mode")) == "off") co_return false;
  CO_RETURN_IF_ERROR(co_await run_simple_command("balancerStop"));
  co_return true;
}

Task<Status> Administrator::run_collection_command(std::string_view name) {
  session_.begin_command().append_string(name, options_.collection);
  CO_RETURN_IF_ERROR(
      co_await session_.run_command(Session::Kind::administration, options_.database));
  co_return Status();
}

Task<Result<bool>> Administrator::check_collection() {
  return check_collection_marker(session_, options_);
}

Task<Status> Administrator::create_collection() {
  CO_ASSIGN_OR_RETURN(const bool exists, co_await check_collection());
  if (exists) CO_RETURN_IF_ERROR(co_await run_collection_command("drop"));
  if (options_.range_count == 0) {
    CO_RETURN_IF_ERROR(co_await run_collection_command("create"));
    co_return co_await mark_collection(session_, options_);
  }
  CO_RETURN_IF_ERROR(co_await shard_collection());
  CO_RETURN_IF_ERROR(co_await mark_collection(session_, options_));
  if (!options_.skips_spread) CO_RETURN_IF_ERROR(co_await spread_ranges());
  if (!options_.reference_index.empty()) CO_RETURN_IF_ERROR(co_await create_reference_index());
  co_return co_await split_into(options_.range_count);
}

Task<Status> Administrator::create_reference_index() {
  Builder& command = session_.begin_command().append_string("createIndexes", options_.collection);
  command.begin_array("indexes").begin_document("").append_string("name", "reference");
  command.begin_document("key").append_int32("reference", 1).end_nested();
  if (options_.reference_index != "local") command.append_boolean("global", true);
  if (options_.reference_index == "unique") command.append_boolean("unique", true);
  command.end_nested().end_nested();
  CO_RETURN_IF_ERROR(
      co_await session_.run_command(Session::Kind::administration, options_.database));
  co_return Status();
}

Task<Status> Administrator::shard_collection() {
  session_.begin_command().append_string("enableSharding", options_.database);
  CO_RETURN_IF_ERROR(co_await run_admin_command());
  Builder& command = session_.begin_command();
  command.append_string("shardCollection", options_.get_namespace()).begin_document("key");
  if (options_.has_hashed_key) {
    command.append_string(options_.shard_key, "hashed");
  } else {
    command.append_int32(options_.shard_key, 1);
  }
  command.end_nested();
  CO_RETURN_IF_ERROR(co_await run_admin_command());
  co_return Status();
}

// Moves one large range to each shard, which takes far fewer migrations than moving small ones.
Task<Status> Administrator::spread_ranges() {
  CO_ASSIGN_OR_RETURN(Layout layout, co_await read_layout());
  // The server has already spread a hashed collection.
  if (layout.ranges.size() > 1) co_return Status();
  CO_RETURN_IF_ERROR(co_await split_into(std::min(layout.shards.size(), options_.range_count)));
  CO_ASSIGN_OR_RETURN(layout, co_await read_layout());
  for (std::size_t index = 0; index < layout.ranges.size(); ++index) {
    const std::size_t shard = index % layout.shards.size();
    if (layout.ranges[index].shard == shard) continue;
    CO_RETURN_IF_ERROR(co_await move_range(layout.ranges[index], layout.shards[shard]));
  }
  co_return Status();
}

std::string Administrator::make_boundary(std::size_t range_index) const {
  const std::uint64_t position = max_position / options_.range_count * range_index;
  Builder boundary;
  if (options_.has_hashed_key) {
    boundary.append_int64(options_.shard_key, static_cast<std::int64_t>(position ^ (1ULL << 63)));
  } else {
    const std::uint64_t number = options_.document_count * range_index / options_.range_count;
    const Key key = ShipmentCodec::format_key(options_.has_increasing_keys ? number : position);
    boundary.append_string(options_.shard_key, key.get_text());
  }
  return boundary.finish();
}

Task<Status> Administrator::split_into(std::size_t part_count) {
  CO_ASSIGN_OR_RETURN(const Layout layout, co_await read_layout());
  std::set<std::string> boundaries;
  for (const Range& range : layout.ranges) boundaries.insert(range.min);
  std::vector<std::string> middles;
  for (std::size_t part = 1; part < part_count; ++part) {
    std::string middle = make_boundary(part * options_.range_count / part_count);
    if (boundaries.insert(middle).second) middles.push_back(std::move(middle));
  }

  // `middles` is Waybill's extension. After a refusal, split at one `middle` per command.
  bool supports_middles = true;
  for (std::size_t first = 0; first < middles.size();) {
    const std::size_t count =
        std::min(supports_middles ? max_middles_per_command : 1, middles.size() - first);
    Builder& command = session_.begin_command().append_string("split", options_.get_namespace());
    if (supports_middles) command.begin_array("middles");
    for (std::size_t index = first; index < first + count; ++index) {
      command.append_document("middle", DocumentView(middles[index]));
    }
    if (supports_middles) command.end_nested();
    const auto reply = co_await run_admin_command();
    if (reply.ok()) {
      first += count;
    } else if (!std::exchange(supports_middles, false)) {
      co_return reply.error();
    }
  }
  co_return Status();
}

Task<Result<Layout>> Administrator::read_layout() {
  Layout layout;
  auto add_shard = [&](DocumentView shard) {
    layout.shards.push_back(copy_string(shard.get("_id")));
  };
  session_.begin_command().append_string("find", "shards");
  CO_RETURN_IF_ERROR(
      co_await run_find(session_, Session::Kind::read, "config", "shards", add_shard));

  document::Value uuid;
  auto set_uuid = [&](DocumentView collection) { uuid = document::Value(collection.get("uuid")); };
  session_.begin_command()
      .append_string("find", "collections")
      .begin_document("filter")
      .append_string("_id", options_.get_namespace())
      .end_nested();
  CO_RETURN_IF_ERROR(
      co_await run_find(session_, Session::Kind::read, "config", "collections", set_uuid));

  auto add_range = [&](DocumentView chunk) {
    Range range = parse_range(chunk, layout.shards);
    // The shard of any other range was added after config.shards was read.
    if (range.shard < layout.shards.size()) layout.ranges.push_back(std::move(range));
  };
  if (!uuid.view().is_missing()) {
    Builder& command = session_.begin_command().append_string("find", "chunks");
    command.begin_document("filter").append_value("uuid", uuid).end_nested();
    command.begin_document("sort").append_int32("min", 1).end_nested();
    CO_RETURN_IF_ERROR(
        co_await run_find(session_, Session::Kind::read, "config", "chunks", add_range));
  }
  if (layout.ranges.empty()) {
    co_return make_error(ErrorCode::namespace_not_sharded,
                         "config.chunks has no range of {}; pass --ranges 0 if it is unsharded",
                         options_.get_namespace());
  }
  co_return layout;
}

Task<Status> Administrator::move_range(const Range& range, const std::string& shard) {
  session_.begin_command()
      .append_string("moveRange", options_.get_namespace())
      .append_document("min", DocumentView(range.min))
      .append_document("max", DocumentView(range.max))
      .append_string("toShard", shard);
  CO_RETURN_IF_ERROR(co_await run_admin_command());
  co_return Status();
}

}  // namespace waybill::bench
