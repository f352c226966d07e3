#include "simulation/data_model.h"

#include <fmt/printf.h>

#include <algorithm>

#include "simulated_runtime/host_clock.h"

namespace waybill::simulation {
namespace {

Selection make_selection(std::string filter, const auto& predicate) {
  Selection selection = {std::move(filter)};
  for (Key key = 0; key < key_count; ++key) {
    if (predicate(key)) selection.keys.push_back(key);
  }
  return selection;
}

std::string format_append_operators(checker::Event event) {
  return fmt::sprintf("'$push': {'events': %d}, '$inc': {'event_count': 1}", event);
}

std::string format_constant_fields(Key key) {
  const Duration expiry_time = (simulated_runtime::start_wall_time + 10min).time_since_epoch();
  return fmt::sprintf("'depot': %d, 'tag': %d, 'expiry': {'$date': {'$numberLong': '%d'}}",
                      get_depot(key), get_tag(key), to_milliseconds(expiry_time));
}

std::int64_t parse_integer(document::ValueView value) {
  return value.to_exact_int64().value_or(-1);
}

}  // namespace

Selection select_key(Key key) {
  return {fmt::sprintf("{'_id': %d, 'depot': %d}", key, get_depot(key)), {key}};
}

Selection select_id(Key key) { return {fmt::sprintf("{'_id': %d.0}", key), {key}}; }

Selection select_listed_ids(std::vector<Key> keys) {
  return make_selection(fmt::format("{{'_id': {{'$in': [{}]}}}}", fmt::join(keys, ", ")),
                        [&](Key key) { return std::ranges::count(keys, key) > 0; });
}

Selection select_id_interval(Key min, Key max) {
  return make_selection(fmt::sprintf("{'_id': {'$gte': %d, '$lt': %d}}", min, max),
                        [&](Key key) { return min <= key && key < max; });
}

Selection select_depot_interval(std::int64_t min, std::int64_t max) {
  // An equality on the shard key takes its own path on routers and shards.
  return make_selection(max == min + 1
                            ? fmt::sprintf("{'depot': %d}", min)
                            : fmt::sprintf("{'depot': {'$gte': %d, '$lt': %d}}", min, max),
                        [&](Key key) { return min <= get_depot(key) && get_depot(key) < max; });
}

Selection select_tag(std::int64_t tag) {
  return make_selection(fmt::sprintf("{'tag': %d}", tag),
                        [&](Key key) { return get_tag(key) == tag; });
}

Selection select_all() {
  return make_selection("{}", [](Key) { return true; });
}

Selection select_all_by(std::string_view field) {
  return {fmt::sprintf("{'%s': {'$gt': 0}}", field), select_all().keys};
}

std::string format_new_document(Key key, checker::Event event, std::size_t padding_bytes) {
  return fmt::sprintf("{'_id': %d, %s, 'events': [%d], 'event_count': 1, 'padding': '%s'}", key,
                      format_constant_fields(key), event, std::string(padding_bytes, '-'));
}

std::string format_append_update(checker::Event event) {
  return "{" + format_append_operators(event) + "}";
}

std::string format_upsert_update(Key key, checker::Event event) {
  return fmt::sprintf("{%s, '$setOnInsert': {%s}}", format_append_operators(event),
                      format_constant_fields(key));
}

checker::DocumentState parse_document_state(document::DocumentView document) {
  checker::DocumentState state = {.event_count = parse_integer(document.get("event_count"))};
  const document::ValueView events = document.get("events");
  if (!events.is_array()) return state;
  for (const document::Field& element : events.as_document()) {
    state.events.push_back(parse_integer(element.value));
  }
  return state;
}

Key parse_key(document::DocumentView document) { return parse_integer(document.get("_id")); }

}  // namespace waybill::simulation
