#include "simulation/data_workload.h"

#include "rpc/fragments.h"

namespace waybill::simulation {

using checker::Action;
using checker::History;

DataWorkload::DataWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                           std::vector<std::string> collections)
    : cluster_(cluster),
      recorder_(recorder),
      random_(cluster.get_world().get_random().fork()),
      collections_(std::move(collections)),
      commands_(source, {{"read_by_key", 30, &DataWorkload::read_by_key},
                         {"read_by_id", 5, &DataWorkload::read_by_id},
                         {"scan", 6, &DataWorkload::scan_documents},
                         {"aggregate", 2, &DataWorkload::aggregate_documents},
                         {"count", 2, &DataWorkload::count_documents},
                         {"find_event", 3, &DataWorkload::find_event},
                         {"insert", 8, &DataWorkload::insert_document},
                         {"append", 15, &DataWorkload::append_event},
                         {"upsert", 15, &DataWorkload::upsert_event},
                         {"remove", 3, &DataWorkload::remove_document},
                         {"batch", 5, &DataWorkload::write_batch},
                         {"keyless_write", 5, &DataWorkload::write_without_key},
                         {"append_to_any", 3, &DataWorkload::append_to_any},
                         {"update_many", 3, &DataWorkload::update_many},
                         {"delete_many", 1, &DataWorkload::delete_many}}),
      tasks_(cluster.get_client_runtime()) {
  DRAW_PARAMETER(source, parameters_, session_count, 3, 6, 12);
  DRAW_PARAMETER(source, parameters_, command_rate, 10, 100, 100, 200, 400);
  DRAW_PARAMETER(source, parameters_, hot_key_probability, 0, 0.5, 0.9);
  DRAW_PARAMETER(source, parameters_, follower_read_probability, 0, 0.2, 0.6);
  DRAW_PARAMETER(source, parameters_, pinned_router_probability, 0, 0.5, 0.97);
  DRAW_PARAMETER(source, parameters_, new_session_probability, 0, 0.05, 0.5);
  DRAW_PARAMETER(source, parameters_, max_padding_bytes, 0, 100, 2000);
  DRAW_PARAMETER(source, parameters_, large_document_probability, 0, 0, 0, 0, 0, 0.1);
  for (int index = 0; index < 3; ++index)
    hot_keys_.push_back(random_.draw_between(0, key_count - 1));
}

void DataWorkload::start() {
  for (int index = 0; index < parameters_.session_count; ++index) {
    tasks_.spawn(run_session(clients_.emplace_back(cluster_, recorder_)));
  }
}

Task<> DataWorkload::run_session(Client& client) {
  const Duration max_pause = Duration(2s) * parameters_.session_count / parameters_.command_rate;
  const std::size_t router_count = cluster_.get_router_addresses().size();
  while (true) {
    // Back-to-back commands expose a session to followers that lag by only one round trip.
    const Duration pause = random_.draw_boolean() ? 0s : random_.draw_duration(0s, 2 * max_pause);
    co_await sleep_for(cluster_.get_client_runtime(), pause);
    // Routers that receive few commands keep stale maps for long.
    const bool prefers_first = random_.draw_boolean(parameters_.pinned_router_probability);
    client.session.select_router(prefers_first ? 0 : random_.draw_below(router_count));
    client.session.set_policy(draw_retry_policy());
    if (random_.draw_boolean(parameters_.new_session_probability)) {
      client.session.restart_session(recorder_.allocate_session_id());
    }
    const auto* entry = commands_.choose_entry(random_);
    // Without upserts, many mixtures would act on an empty collection.
    const bool uses_entry = entry != nullptr && random_.draw_boolean(0.9);
    const Command command = uses_entry ? entry->behavior : &DataWorkload::upsert_event;
    const History operations = co_await (this->*command)(client);
    if (operations.size() == 1 && operations[0].is_adding_event() &&
        !operations[0].is_multi_document) {
      last_single_write_ = operations[0];
    }
  }
}

RetryPolicy DataWorkload::draw_retry_policy() {
  return {.max_attempt_count = random_.choose_value({1, 2, 2, 5}),
          .attempt_timeout = random_.choose_value<Duration>({3ms, 50ms, 500ms, 500ms, 2s, 2s}),
          .max_retry_delay = random_.choose_value<Duration>({0s, 20ms, 1s}),
          .max_time = random_.choose_value<Duration>({0s, 0s, 0s, 5ms, 300ms})};
}

Task<History> DataWorkload::read_by_key(Client& client) {
  ReadOptions options = draw_read_options();
  // As find or findOne without further options, which routers answer without a cursor.
  options.batch_size = options.sort_direction = 0;
  options.limit = random_.draw_below(2);
  const Selection selection = select_key(draw_key());
  return client.reads.read_documents(draw_collection(), selection, options);
}

Task<History> DataWorkload::read_by_id(Client& client) {
  const ReadOptions options = draw_read_options();
  const Selection selection =
      random_.draw_boolean() ? select_id(draw_key()) : select_listed_ids(draw_distinct_keys());
  return client.reads.read_documents(draw_collection(), selection, options);
}

Task<History> DataWorkload::scan_documents(Client& client) {
  const ReadOptions options = draw_read_options();
  const Selection selection = draw_selection();
  return client.reads.read_documents(draw_collection(), selection, options);
}

Task<History> DataWorkload::aggregate_documents(Client& client) {
  ReadOptions options = draw_read_options();
  options.uses_aggregation = true;
  options.sort_field = "_id";
  options.limit = 0;
  const Selection selection = draw_selection();
  return client.reads.read_documents(draw_collection(), selection, options);
}

Task<History> DataWorkload::count_documents(Client& client) {
  const CommandKind kind = draw_read_options().kind;
  const Selection selection = random_.draw_boolean() ? select_id(draw_key()) : draw_selection();
  return client.reads.count_documents(draw_collection(), selection, kind);
}

Task<History> DataWorkload::find_event(Client& client) {
  if (!last_single_write_) return read_by_key(client);
  const checker::Operation& write = *last_single_write_;
  return client.reads.find_event(write.collection, write.key, write.event, draw_read_options());
}

Task<History> DataWorkload::insert_document(Client& client) {
  return write_document(client, Action::insert, false);
}

Task<History> DataWorkload::append_event(Client& client) {
  return write_document(client, Action::append, false);
}

Task<History> DataWorkload::upsert_event(Client& client) {
  return write_document(client, Action::upsert, false);
}

Task<History> DataWorkload::remove_document(Client& client) {
  return write_document(client, Action::remove, false);
}

Task<History> DataWorkload::write_batch(Client& client) {
  const Action action =
      random_.choose_value({Action::insert, Action::append, Action::upsert, Action::remove});
  WriteOptions options = draw_write_options();
  options.is_keyless = action == Action::append && random_.draw_boolean(0.2);
  const std::vector<Key> keys = draw_distinct_keys();
  return client.writes.write_documents(draw_collection(), keys, action, options);
}

Task<History> DataWorkload::write_without_key(Client& client) {
  const Action action = random_.choose_value({Action::append, Action::append, Action::remove});
  return write_document(client, action, true);
}

Task<History> DataWorkload::append_to_any(Client& client) {
  const Selection selection = draw_selection();
  // Under a sort by a changing field, two attempts of one command often pick different documents.
  const char* sort = random_.choose_value({"{}", "{'event_count': 1}", "{'events': 1}"});
  return client.writes.append_to_any(draw_collection(), selection, sort);
}

Task<History> DataWorkload::update_many(Client& client) {
  // The update moves each document forward in an index on either field.
  const Selection selection = random_.draw_boolean(0.3)
                                  ? select_all_by(random_.choose_value({"events", "event_count"}))
                                  : draw_selection();
  return client.writes.write_many(draw_collection(), selection, Action::append);
}

Task<History> DataWorkload::delete_many(Client& client) {
  const Selection selection = draw_selection();
  return client.writes.write_many(draw_collection(), selection, Action::remove);
}

Task<History> DataWorkload::write_document(Client& client, Action action, bool is_keyless) {
  WriteOptions options = draw_write_options();
  options.is_keyless = is_keyless;
  options.returns_document = action != Action::insert && random_.draw_boolean(0.3);
  const Key key = draw_key();
  return client.writes.write_documents(draw_collection(), {key}, action, options);
}

Key DataWorkload::draw_key() {
  if (random_.draw_boolean(parameters_.hot_key_probability)) {
    return random_.choose_element(hot_keys_);
  }
  return random_.draw_between(0, key_count - 1);
}

std::vector<Key> DataWorkload::draw_distinct_keys() {
  std::vector<Key> keys;
  for (std::int64_t count = random_.draw_between(2, 6); count > 0; --count) {
    const Key key = draw_key();
    if (std::ranges::count(keys, key) == 0) keys.push_back(key);
  }
  return keys;
}

Selection DataWorkload::draw_selection() {
  const Key key = draw_key();
  switch (random_.draw_below(4)) {
    case 0:
      return select_id_interval(key, random_.draw_between(key + 1, key_count));
    case 1:
      return select_depot_interval(get_depot(key),
                                   random_.draw_between(get_depot(key) + 1, depot_count));
    case 2:
      return select_tag(get_tag(key));
    default:
      return select_all();
  }
}

ReadOptions DataWorkload::draw_read_options() {
  const CommandKind primary_kind =
      random_.draw_boolean(0.2) ? CommandKind::linearizable_read : CommandKind::primary_read;
  const CommandKind follower_kind =
      random_.draw_boolean(0.3) ? CommandKind::any_member_read : CommandKind::follower_read;
  const bool uses_follower = random_.draw_boolean(parameters_.follower_read_probability);
  return {.kind = uses_follower ? follower_kind : primary_kind,
          .batch_size = random_.choose_value({0, 0, 2, 7}),
          .batch_delay = random_.choose_value<Duration>({0s, 5ms, 100ms}),
          .sort_direction = random_.choose_value({0, 0, 1, -1}),
          .sort_field = random_.choose_value({"_id", "_id", "depot", "tag"}),
          .limit = random_.choose_value<std::size_t>({0, 0, 0, 0, 1, 3}),
          .uses_projection = random_.draw_boolean(0.2)};
}

WriteOptions DataWorkload::draw_write_options() {
  return {.is_retryable = random_.draw_boolean(0.85),
          .is_ordered = random_.draw_boolean(),
          .padding_bytes = random_.draw_boolean(parameters_.large_document_probability)
                               ? rpc::fragment_bytes
                               : random_.draw_below(parameters_.max_padding_bytes + 1)};
}

}  // namespace waybill::simulation
