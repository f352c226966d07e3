#pragma once

#include "simulation/administration_client.h"
#include "simulation/read_client.h"
#include "simulation/write_client.h"

namespace waybill::simulation {

// A new session and the recorded commands on it.
struct Client {
  Client(Cluster& cluster, Recorder& recorder, RetryPolicy policy = {})
      : session(cluster, recorder.allocate_session_id(), policy),
        reads(session, recorder, cluster.get_client_runtime()),
        writes(session, recorder),
        administration(session, recorder, cluster.get_client_runtime()) {}

  Session session;
  ReadClient reads;
  WriteClient writes;
  AdministrationClient administration;
};

}  // namespace waybill::simulation
