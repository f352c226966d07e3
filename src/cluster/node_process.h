#pragma once

#include <optional>

#include "node/settings.h"
#include "runtime/real/real_runtime.h"
#include "security/credentials.h"

namespace waybill::cluster {

// Enables TLS on `runtime` and returns the credentials, if settings.credentials_directory is set.
Result<std::optional<security::Credentials>> enable_credentials(RealRuntime& runtime,
                                                                const node::Settings& settings);

// Makes the checks of run_node that change no file and open no port.
Status check_node_settings(node::Settings settings);

// Runs one node in this process until SIGINT or SIGTERM, then shuts it down. A second signal
// skips the rest of the shutdown.
Status run_node(node::Settings settings);

}  // namespace waybill::cluster
