#include "runtime/real/accept_queue.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <thread>

#include "runtime/real/posix.h"

namespace waybill {
namespace {

TEST(AcceptQueueTest, DiscardsOnlyAConnectionWhoseClientHasGivenUp) {
  const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  ASSERT_EQ(::bind(listener.get(), generic_address, size), 0);
  ASSERT_EQ(::listen(listener.get(), SOMAXCONN), 0);
  ASSERT_EQ(::getsockname(listener.get(), generic_address, &size), 0);
  AcceptQueue queue(listener.get());
  for (const bool is_closed : {false, true}) {
    FileDescriptor client(::socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(::connect(client.get(), generic_address, size), 0);
    if (is_closed) client = FileDescriptor();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    const FileDescriptor accepted(::accept(listener.get(), nullptr, nullptr));
    EXPECT_EQ(queue.observe_socket(accepted.get()), !is_closed);
  }
}

}  // namespace
}  // namespace waybill
