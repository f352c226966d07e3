// Sends arbitrary bytes to a router, as they are and as the fields of a command, and checks that
// the router still answers afterwards.

#include "document/builder.h"
#include "router/commands/command_table.h"
#include "router/testing/scripted_cluster.h"
#include "runtime/buffered_stream.h"

namespace waybill::router {
namespace {

// The first byte selects the command, and the others are the encoded elements that follow its name.
std::string make_command_frame(std::string_view input) {
  const Command& command =
      get_commands()[static_cast<std::uint8_t>(input.front()) % get_commands().size()];
  const bool is_admin = command.has_trait(CommandTrait::admin_only);
  std::string header;
  wire::begin_message(header, 1, 0);
  std::string frame = document::Builder(std::move(header))
                          .append_string(command.name, is_admin ? "test.parcels" : "parcels")
                          .append_string("$db", is_admin ? "admin" : "test")
                          .append_element_bytes(input.substr(1))
                          .finish();
  wire::finish_frame(frame, 0);
  return frame;
}

void run_case(std::string_view input) {
  if (input.empty()) return;
  testing::ScriptedCluster cluster({.request_timeout = 20ms});
  Network& network = cluster.runtime.get_network();
  BufferedStream raw(cluster.runtime, network.connect(cluster.router_address, Channel::client));
  BufferedStream framed(cluster.runtime, network.connect(cluster.router_address, Channel::client));
  raw.write(input);
  framed.write(make_command_frame(input));
  cluster.world.run_for(50ms);
  const std::string reply = cluster.run_command("{'ping': 1}");
  CHECK(document::DocumentView(reply).get("ok").is_truthy());
}

}  // namespace
}  // namespace waybill::router

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  waybill::router::run_case({data, size});
  return 0;
}
