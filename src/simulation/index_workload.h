#pragma once

#include <deque>

#include "simulation/client.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// Its writes are not recorded, because unique and TTL indexes refuse and delete documents.
inline const std::string label_collection = "labels";

// Builds unique, partial, sparse, multikey and TTL indexes on label_collection while it changes the
// indexed fields. check_indexes judges the result.
class IndexWorkload {
 public:
  IndexWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source);

  bool is_enabled() const { return session_count_ > 0; }
  void start();
  void stop() { tasks_.cancel_all(); }

 private:
  Task<> run_session(Client& client);
  std::string draw_write();
  std::string draw_index();

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random random_;
  int session_count_;
  std::deque<Client> clients_;
  TaskGroup tasks_;
};

// Records a violation unless each index finds the same documents as a collection scan and each
// unique index has unique keys. Returns false, for a retry, if a read failed, a write may have come
// between the reads, or a TTL index has yet to delete a document.
Task<bool> check_indexes(Client& client, Recorder& recorder, Runtime& runtime,
                         std::string collection);

}  // namespace waybill::simulation
