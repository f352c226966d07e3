#include "simulation/serial_workload.h"

#include <fmt/printf.h>

#include "document/json.h"

namespace waybill::simulation {
namespace {

constexpr int session_count = 3;
// The sessions wake at multiples of this, so that their upserts of one serial are concurrent.
constexpr Duration round_interval = 150ms;

WallTime get_creation_time(document::ValueView object_id) {
  std::uint32_t seconds = 0;
  for (const char byte : object_id.payload().substr(0, 4)) {
    seconds = (seconds << 8) | static_cast<unsigned char>(byte);
  }
  return WallTime(std::chrono::seconds(seconds));
}

std::string format_update(std::string_view statement) {
  return fmt::sprintf("{'update': '%s', 'updates': [%s]}", serial_collection, statement);
}

}  // namespace

SerialWorkload::SerialWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source)
    : cluster_(cluster),
      recorder_(recorder),
      random_(cluster.get_world().get_random().fork()),
      is_enabled_(source.draw_switch("serial_writes", 0.25)),
      commands_(source, {{"generated_id", 3, &SerialWorkload::format_generated_id_insert},
                         {"empty_timestamp", 3, &SerialWorkload::format_empty_timestamp_insert},
                         {"concurrent_upsert", 6, &SerialWorkload::format_keyless_upsert},
                         {"invalid_utf8", 1, &SerialWorkload::format_failing_update}}),
      tasks_(cluster.get_client_runtime()) {}

void SerialWorkload::start() {
  for (int index = 0; is_enabled_ && index < session_count; ++index) {
    tasks_.spawn(run_session(clients_.emplace_back(cluster_, recorder_)));
  }
}

Task<> SerialWorkload::run_session(Client& client) {
  while (const auto* entry = commands_.choose_entry(random_)) {
    co_await sleep_for(cluster_.get_client_runtime(),
                       round_interval - cluster_.get_world().get_time() % round_interval);
    client.session.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    client.session.set_policy(
        {.max_attempt_count = 3, .attempt_timeout = random_.choose_value<Duration>({2ms, 500ms})});
    co_await client.session.run_command(database_name, (this->*entry->behavior)(),
                                        CommandKind::retryable_write);
    if (random_.draw_boolean(0.1)) co_await check_documents(client);
  }
}

// No document is ever deleted, and a drop ends a scan, so the scan needs no snapshot.
Task<> SerialWorkload::check_documents(Client& client) {
  const CursorResult result =
      co_await read_cursor(client.session, cluster_.get_client_runtime(), database_name,
                           fmt::sprintf("{'find': '%s'}", serial_collection), {});
  const Duration tolerance = 1min + recorder_.get_max_wall_clock_error();
  std::map<std::int64_t, document::DocumentView> documents_by_serial;
  for (const std::string& bytes : result.documents) {
    const document::DocumentView document(bytes);
    const auto [first, is_new] =
        documents_by_serial.emplace(document.get("serial").to_int64(), document);
    if (!is_new) {
      recorder_.add_violation("single_owner", fmt::format("one serial is stored twice: {} and {}",
                                                          document::to_json(first->second),
                                                          document::to_json(document)));
      co_return;
    }
    const document::ValueView id = document.get("_id");
    if (id.is_number()) continue;
    const Duration creation_time = get_creation_time(id) - simulated_runtime::start_wall_time;
    if (creation_time < -tolerance || creation_time > cluster_.get_world().get_time() + tolerance) {
      recorder_.add_violation("generated_id",
                              fmt::format("the _id of {} has the time {} s after the start",
                                          document::to_json(document), to_seconds(creation_time)));
      co_return;
    }
  }
}

std::string SerialWorkload::format_generated_id_insert() {
  return fmt::sprintf("{'insert': '%s', 'documents': [{'depot': %d, 'serial': %d}]}",
                      serial_collection, random_.draw_below(depot_count), ++last_insert_serial_);
}

// The server replaces Timestamp(0, 0) by the current time.
std::string SerialWorkload::format_empty_timestamp_insert() {
  const std::int64_t serial = ++last_insert_serial_;
  return fmt::sprintf(
      "{'insert': '%s', 'documents': [{'_id': %d, 'depot': {'$timestamp': {'t': 0, 'i': 0}}, "
      "'serial': %d}]}",
      serial_collection, serial, serial);
}

std::string SerialWorkload::format_keyless_upsert() {
  const std::int64_t serial = -1 - cluster_.get_world().get_time() / round_interval;
  return format_update(
      fmt::sprintf("{'q': {'serial': %d}, 'u': {'$setOnInsert': {'depot': %d}}, 'upsert': true}",
                   serial, get_depot(-serial)));
}

// The error names the first byte of the character after the second percent sign.
std::string SerialWorkload::format_failing_update() {
  return format_update(
      "{'q': {}, 'u': [{'$set': {'day': {'$dateToString': {'date': '$$NOW', 'format': "
      "'%Y%年'}}}}]}");
}

}  // namespace waybill::simulation
