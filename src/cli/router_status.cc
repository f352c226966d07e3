#include "cli/router_status.h"

#include "bench/session.h"
#include "runtime/real/real_runtime.h"

namespace waybill::cli {

Result<std::string> fetch_router_status(const std::string& uri_text) {
  ASSIGN_OR_RETURN(const bench::Uri uri, bench::parse_uri(uri_text));
  RealRuntime runtime({.log_level = LogLevel::off});
  if (uri.uses_tls) {
    RETURN_IF_ERROR(runtime.enable_tls(Channel::client, {.authority_file = uri.tls_ca_file}));
  }
  bench::Options options;
  options.timeout_ms = 3000;
  Error error;
  // Each router gets its own timeout, so that a paused one does not hide the others.
  for (std::size_t router = 0; router < uri.addresses.size(); ++router) {
    bench::Session session(runtime, options, uri, router);
    session.begin_command().append_int32("clusterStatus", 1);
    const auto reply =
        runtime.run_task(session.run_command(bench::Session::Kind::administration, "admin"));
    if (!reply.ok()) {
      error = reply.error();
      continue;
    }
    document::Builder status;
    for (const std::string_view name : {"cluster_id", "error", "problems", "nodes"}) {
      status.append_value(name, reply->get(name));
    }
    return status.finish();
  }
  return error;
}

}  // namespace waybill::cli
