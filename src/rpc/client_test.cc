#include "rpc/client.h"

#include <gmock/gmock.h>

#include "rpc/frame.pb.h"
#include "rpc/server.h"
#include "runtime/buffered_stream.h"
#include "runtime/real/real_runtime.h"

namespace waybill::rpc {
namespace {

// Echoes the request after `code` milliseconds, or fails if `code` is negative.
constexpr Method<ErrorBody, ErrorBody> echo_method{1};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server.register_handler(echo_method, [this](ErrorBody&& request) { return echo(request); });
    EXPECT_TRUE(server.listen("127.0.0.1:0").ok());
    peer = {"shard0", fmt::format("127.0.0.1:{}", server.get_port())};
  }

  Task<Result<ErrorBody>> echo(ErrorBody& request) {
    ++execution_count;
    if (request.code() < 0) co_return Error{ErrorCode::stale_routing, "stale", false, "delta"};
    co_await sleep_for(runtime, request.code() * 1ms);
    co_return std::move(request);
  }

  Task<Result<ErrorBody>> call_echo(int code, std::string text, Duration timeout = 60s) {
    ErrorBody request;
    request.set_code(code);
    request.set_message(std::move(text));
    co_return co_await client.call(echo_method, peer, request, runtime.get_deadline_after(timeout));
  }

  RealRuntime runtime{{.log_level = LogLevel::off}};
  Server server{runtime, {"cluster", "shard0-0", "shard0"}};
  Client client{runtime, {"cluster", "router0", ""}};
  Peer peer;
  int execution_count = 0;
};

TEST_F(RpcTest, MatchesRepliesThatArriveOutOfOrder) {
  const std::string large_text(20 * mebibyte, 'x');
  std::vector<Task<Result<ErrorBody>>> calls;
  calls.push_back(call_echo(50, "slow"));
  calls.push_back(call_echo(0, large_text));
  calls.push_back(call_echo(0, "fast"));
  const auto replies = runtime.run_task(when_all(runtime, std::move(calls)));
  EXPECT_EQ(replies[0]->message(), "slow");
  EXPECT_TRUE(replies[1]->message() == large_text);
  EXPECT_EQ(replies[2]->message(), "fast");
}

TEST_F(RpcTest, CallsOverAReverseStreamThatOutlastsItsOffer) {
  Server caller_server(runtime, {"cluster", "shard0-1", "shard0"});
  ASSERT_TRUE(caller_server.listen("127.0.0.1:0").ok());
  const Peer caller{"shard0-1", fmt::format("127.0.0.1:{}", caller_server.get_port())};
  ReverseStreams& streams = caller_server.get_reverse_streams();
  client.bind_reverse_streams(streams);
  // No direct connection can succeed.
  peer = {"shard0-0", "no port"};
  EXPECT_FALSE(runtime.run_task(call_echo(0, "direct")).ok());
  const auto wait_until = [&](const auto& is_done) {
    const MonotonicTime deadline = runtime.get_deadline_after(30s);
    while (!is_done() && runtime.get_monotonic_time() < deadline) {
      runtime.run_task([](Runtime& loop) -> Task<> { co_await sleep_for(loop, 1ms); }(runtime));
    }
  };
  server.offer_reverse_stream(caller, peer.address);
  wait_until([&] { return runtime.run_task(call_echo(0, "reverse")).ok(); });
  EXPECT_EQ(execution_count, 1);

  server.withdraw_reverse_stream(caller);
  EXPECT_EQ(runtime.run_task(call_echo(0, "in use"))->message(), "in use");
  EXPECT_EQ(streams.take_stream(peer), nullptr);
}

TEST_F(RpcTest, MergesSharedFieldsIntoTheReply) {
  constexpr Method<ErrorBody, ErrorBody> shared_method{2};
  const auto share_request = [](ErrorBody& request) -> Task<Result<SharedReply<ErrorBody>>> {
    SharedReply<ErrorBody> reply;
    reply.message.set_code(7);
    SharedField& field = reply.add_field(ErrorBody::kMessageFieldNumber);
    const std::string& text = request.message();
    // Small parts are copied, and large ones shared.
    for (std::size_t offset = 0, index = 0; offset < text.size(); ++index) {
      const std::size_t size = index % 3 == 1 ? 30 : 20'000 + 1000 * index;
      field.add_part(text.substr(std::exchange(offset, offset + size), size));
    }
    reply.add_field(ErrorBody::kDetailFieldNumber).add_part("detail");
    co_return reply;
  };
  server.register_handler(shared_method,
                          [&](ErrorBody&& request) { return share_request(request); });
  // The last size exceeds what the kernel accepts in one call.
  for (const std::size_t byte_count : {0UL, 100UL, 50 * kibibyte, 20 * mebibyte}) {
    ErrorBody request;
    for (std::size_t index = 0; index < byte_count; ++index) {
      request.mutable_message()->push_back(static_cast<char>(index % 251));
    }
    const ErrorBody reply =
        runtime.run_task(client.call(shared_method, peer, request, no_deadline)).value();
    EXPECT_EQ(reply.code(), 7);
    EXPECT_TRUE(reply.message() == request.message()) << byte_count;
    EXPECT_EQ(reply.detail(), "detail");
  }
}

using EchoCall = TypedCall<ErrorBody, ErrorBody>;

CallTask copy_request(EchoCall& call) {
  call.get_reply().message.MergeFrom(call.get_request());
  co_return Status();
}

TEST_F(RpcTest, ReusesACallOnlyIfItIsSmallAndNoJobSharesItsRequest) {
  constexpr Method<ErrorBody, ErrorBody> reused_method{2};
  // Whether the reply had the memory of an earlier one.
  std::vector<bool> reuses;
  std::shared_ptr<const ErrorBody> shared_request;
  server.register_call_handler(reused_method, [&](EchoCall& call) {
    reuses.push_back(call.get_reply().message.mutable_message()->capacity() >= 100);
    if (call.get_request().outcome_unknown()) shared_request = call.share_request();
    return copy_request(call);
  });
  const auto call = [&](std::size_t byte_count, bool is_shared = false) {
    ErrorBody request;
    request.set_message(std::string(byte_count, 'x'));
    request.set_outcome_unknown(is_shared);
    const ErrorBody reply =
        *runtime.run_task(client.call(reused_method, peer, request, no_deadline));
    EXPECT_EQ(reply.SerializeAsString(), request.SerializeAsString());
  };
  call(100);
  call(0);
  call(100, /*is_shared=*/true);
  call(100'000);
  call(100);
  EXPECT_THAT(reuses, testing::ElementsAre(false, true, true, false, false));
  EXPECT_EQ(shared_request->message().size(), 100);
}

TEST_F(RpcTest, PreviewsABatchBeforeItsFirstRequestStarts) {
  constexpr Method<ErrorBody, ErrorBody> previewed_method{2};
  int preview_count = 0;
  std::vector<int> preview_counts_at_start;
  server.register_call_handler(
      previewed_method,
      [&](EchoCall& call) {
        preview_counts_at_start.push_back(preview_count);
        return copy_request(call);
      },
      [&](const EchoCall& /*call*/) { ++preview_count; });
  const ErrorBody request;
  std::vector<Task<Result<ErrorBody>>> calls;
  calls.reserve(3);
  for (int index = 0; index < 3; ++index) {
    calls.push_back(client.call(previewed_method, peer, request, no_deadline));
  }
  runtime.run_task(when_all(runtime, std::move(calls)));
  EXPECT_THAT(preview_counts_at_start, testing::ElementsAre(3, 3, 3));
}

TEST_F(RpcTest, ClientLearnsTheNewestCommonVersion) {
  constexpr Method<ErrorBody, ErrorBody> empty_method{2};
  const auto send_empty_reply = []() -> Task<Result<ErrorBody>> { co_return ErrorBody(); };
  Server newer_server(runtime, {"cluster", "shard0-1", "shard0", {3, 5}});
  newer_server.register_handler(empty_method,
                                [&](ErrorBody&& /*request*/) { return send_empty_reply(); });
  ASSERT_TRUE(newer_server.listen("127.0.0.1:0").ok());
  peer.address = fmt::format("127.0.0.1:{}", newer_server.get_port());
  const ErrorBody request;

  // A client sends its first request before the agreement, which must not make it fail.
  for (const VersionRange range : {VersionRange{4, 6}, VersionRange{2, 3}}) {
    Client other_client(runtime, {"cluster", "router0", "", range});
    EXPECT_TRUE(runtime.run_task(other_client.call(empty_method, peer, request, no_deadline)).ok());
    EXPECT_EQ(other_client.get_protocol_version(peer), std::min<int>(range.newest, 5));
  }
}

TEST_F(RpcTest, RefusalNamesBothVersionRanges) {
  const ErrorBody request;
  for (const VersionRange range : {VersionRange{1, 1}, VersionRange{1000, 1001}}) {
    Client other_client(runtime, {"cluster", "router7", "", range});
    const Error error =
        runtime.run_task(other_client.call(echo_method, peer, request, no_deadline)).error();
    EXPECT_EQ(error.code, ErrorCode::wrong_peer);
    EXPECT_THAT(
        error.message,
        testing::HasSubstr(fmt::format(
            "shard0-0 supports protocol versions {} to {}, but router7 supports {} to {}",
            supported_versions.oldest, supported_versions.newest, range.oldest, range.newest)));
  }
  EXPECT_EQ(execution_count, 0);
}

TEST_F(RpcTest, CarriesErrorsWithTheirDetail) {
  const Error error = runtime.run_task(call_echo(-1, "")).error();
  EXPECT_EQ(error.code, ErrorCode::stale_routing);
  EXPECT_EQ(error.detail, "delta");
  EXPECT_FALSE(error.outcome_unknown);
}

TEST_F(RpcTest, TimeoutHasUnknownOutcome) {
  const Error error = runtime.run_task(call_echo(1'000'000, "", 5ms)).error();
  EXPECT_EQ(error.code, ErrorCode::timeout);
  EXPECT_TRUE(error.outcome_unknown);
  EXPECT_EQ(runtime.run_task(call_echo(0, "next"))->message(), "next");
}

TEST_F(RpcTest, RefusedConnectionWasNotApplied) {
  server.stop();
  const Error error = runtime.run_task(call_echo(0, "")).error();
  EXPECT_EQ(error.code, ErrorCode::unavailable);
  EXPECT_FALSE(error.outcome_unknown);
}

TEST_F(RpcTest, ReusedAddressDoesNotImpersonateAnotherNode) {
  peer.name = "shard1";
  EXPECT_EQ(runtime.run_task(call_echo(0, "")).error().code, ErrorCode::wrong_peer);
  EXPECT_EQ(execution_count, 0);
}

TEST_F(RpcTest, RefusesAnotherCluster) {
  Client other_client(runtime, {"other", "router0", ""});
  const ErrorBody request;
  EXPECT_EQ(
      runtime.run_task(other_client.call(echo_method, peer, request, no_deadline)).error().code,
      ErrorCode::wrong_peer);
  EXPECT_EQ(execution_count, 0);
}

TEST_F(RpcTest, ClosesAConnectionThatSendsNoHandshake) {
  BufferedStream stream(runtime, runtime.get_network().connect(peer.address, Channel::plain));
  stream.write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
  EXPECT_EQ(runtime.run_task(stream.read_at_least(1)).error().code, ErrorCode::unavailable);
  EXPECT_EQ(runtime.run_task(call_echo(0, "next"))->message(), "next");
}

}  // namespace
}  // namespace waybill::rpc
