#include "node/http_server.h"

#include <gmock/gmock.h>

#include "runtime/buffered_stream.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::node {
namespace {

using testing::EndsWith;
using testing::StartsWith;

Task<HttpResponse> echo_request(const HttpRequest& request) {
  co_return HttpResponse{200, request.path + "|" + request.query + "|" + request.authorization};
}

class HttpServerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(server_.listen("host:80").ok()); }

  std::unique_ptr<BufferedStream> connect() {
    return std::make_unique<BufferedStream>(
        runtime_, runtime_.get_network().connect("host:80", Channel::client));
  }

  std::string exchange(const std::vector<std::string>& pieces) {
    const auto stream = connect();
    for (const std::string& piece : pieces) {
      stream->write(piece);
      world_.run_for(100ms);
    }
    EXPECT_TRUE(world_.run_until([&] { return stream->is_closed(); }, 1s));
    return std::string(stream->get_input());
  }

  simulated_runtime::World world_{1};
  simulated_runtime::SimulatedRuntime runtime_{world_, "host"};
  HttpServer server_{runtime_, echo_request};
};

TEST_F(HttpServerTest, ParsesARequestThatArrivesInPieces) {
  EXPECT_THAT(exchange({"GET /a?", "b HTTP/1.1\r\nauthoriz", "ation: c\r\n\r", "\n"}),
              EndsWith("\r\n\r\n/a|b|c"));
  EXPECT_THAT(exchange({"HEAD /a HTTP/1.1\r\n\r\n"}), EndsWith("\r\n\r\n"));
}

TEST_F(HttpServerTest, RefusesOtherMethodsAndMalformedOrLargeRequests) {
  EXPECT_THAT(exchange({"DELETE / HTTP/1.1\r\n\r\n"}), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(exchange({"\x01\x02 nonsense\r\n\r\n"}), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange({"GET / HTTP/1.1\r\nA: " + std::string(10'000, 'a')}),
              StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, SilentClientsDoNotBlockOthersAndAreClosed) {
  std::vector<std::unique_ptr<BufferedStream>> silent(200);
  std::ranges::generate(silent, [&] { return connect(); });
  world_.run_for(1s);
  EXPECT_THAT(exchange({"GET / HTTP/1.1\r\n\r\n"}), StartsWith("HTTP/1.1 200"));
  world_.run_for(20s);
  EXPECT_TRUE(std::ranges::all_of(silent, &BufferedStream::is_closed));
}

}  // namespace
}  // namespace waybill::node
