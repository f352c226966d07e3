#include "runtime/real/accept_queue.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <thread>

#include "runtime/real/posix.h"

namespace waybill {
namespace {

TEST(AcceptQueueTest, IsShortOnlyAfterAClientHasGivenUp) {
  const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  ASSERT_EQ(::bind(listener.get(), generic_address, size), 0);
  ASSERT_EQ(::listen(listener.get(), SOMAXCONN), 0);
  ASSERT_EQ(::getsockname(listener.get(), generic_address, &size), 0);
  AcceptQueue queue(listener.get());
  const auto accept_late = [&](bool is_closed, MonotonicTime now) {
    FileDescriptor client(::socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(::connect(client.get(), generic_address, size), 0);
    if (is_closed) client = FileDescriptor();
    std::this_thread::sleep_for(100ms);
    const FileDescriptor accepted(::accept(listener.get(), nullptr, nullptr));
    return queue.observe_socket(accepted.get(), now);
  };
  EXPECT_TRUE(accept_late(false, MonotonicTime(1s)));
  EXPECT_EQ(queue.get_max_length(), SOMAXCONN);
  EXPECT_FALSE(accept_late(true, MonotonicTime(2s)));
  EXPECT_LT(queue.get_max_length(), SOMAXCONN);
  EXPECT_TRUE(accept_late(false, MonotonicTime(1min)));
  EXPECT_EQ(queue.get_max_length(), SOMAXCONN);
}

}  // namespace
}  // namespace waybill
