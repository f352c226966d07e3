// Sends arbitrary bytes to a Server, with and without a valid handshake, and to a Client.

#include "rpc/client.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "rpc/server.h"
#include "runtime/buffered_stream.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::rpc {
namespace {

constexpr Method<ErrorBody, ErrorBody> echo_method{1};

Task<Result<ErrorBody>> echo_request(ErrorBody request) { co_return std::move(request); }

void run_case(std::string_view input) {
  simulated_runtime::World world(1);
  simulated_runtime::SimulatedRuntime runtime(world, "host");
  Network& network = runtime.get_network();
  Server server(runtime, {"cluster", "member", "set"});
  server.register_handler(echo_method, echo_request);
  CHECK(server.listen("host:1").ok());

  const Hello hello = make_hello({"cluster", "client", ""}, {"set", "host:1"});
  BufferedStream anonymous(runtime, network.connect("host:1", Channel::plain));
  BufferedStream accepted(runtime, network.connect("host:1", Channel::plain));
  CHECK(write_frame(accepted.get_stream(), {FrameKind::hello}, &hello).ok());
  anonymous.write(input);
  accepted.write(input);

  std::optional<BufferedStream> replier;
  const auto listener = network.listen("host:2", Channel::plain, [&](auto stream) {
    replier.emplace(runtime, std::move(stream)).write(input);
  });
  Client client(runtime, {"cluster", "client", ""});
  const ErrorBody request;
  static_cast<void>(runtime.run_task(
      client.call(echo_method, {"set", "host:2"}, request, runtime.get_deadline_after(1s))));
  CHECK(runtime.run_task(client.call(echo_method, {"set", "host:1"}, request, no_deadline)).ok());
}

}  // namespace
}  // namespace waybill::rpc

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  waybill::rpc::run_case({data, size});
  return 0;
}
