#pragma once

#include <deque>

#include "simulation/client.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// Its writes are not recorded, because the server chooses part of each document's key.
inline const std::string serial_collection = "serials";

// Creates documents whose `_id` or shard key the server generates, by retried inserts and by
// concurrent upserts without the shard key, and sends updates whose error message is cut inside a
// UTF-8 sequence. Each `serial` must be stored at most once, and a generated `_id` must hold the
// time of its creation.
class SerialWorkload {
 public:
  SerialWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source);

  bool is_enabled() const { return is_enabled_; }
  void start();
  void stop() { tasks_.cancel_all(); }

 private:
  using Command = std::string (SerialWorkload::*)();

  Task<> run_session(Client& client);
  Task<> check_documents(Client& client);

  std::string format_generated_id_insert();
  std::string format_empty_timestamp_insert();
  std::string format_keyless_upsert();
  std::string format_failing_update();

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random random_;
  bool is_enabled_;
  WeightedChoice<Command> commands_;
  // Inserts count upward from 1 and upserts downward from -1.
  std::int64_t last_insert_serial_ = 0;
  std::deque<Client> clients_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
