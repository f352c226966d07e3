#include "runtime/real/json_log.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>

#include "runtime/real/posix.h"

namespace waybill {
namespace {

class JsonLogTest : public testing::Test {
 protected:
  static std::array<FileDescriptor, 2> create_pipe() {
    std::array<int, 2> ends{};
    EXPECT_EQ(::pipe(ends.data()), 0);
    return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  }

  void read_some() {
    std::array<char, 4096> buffer{};
    const ssize_t count = ::read(pipe_ends[0].get(), buffer.data(), buffer.size());
    ASSERT_GT(count, 0);
    output.append(buffer.data(), count);
    line_count += std::count(buffer.begin(), buffer.begin() + count, '\n');
  }

  std::array<FileDescriptor, 2> pipe_ends = create_pipe();
  MetricsRegistry metrics;
  JsonLog log{pipe_ends[1].get(), "node", metrics};
  std::string output;
  std::uint64_t line_count = 0;
};

TEST_F(JsonLogTest, FullPipeDropsAndCountsRecords) {
  constexpr std::uint64_t record_count = 5000;
  const std::string message(1000, 'x');
  for (std::uint64_t index = 0; index < record_count; ++index) {
    log.write_record(LogLevel::info, "event", message);
  }
  const Counter& dropped = metrics.get_counter("waybill_log_records_dropped_total", "");
  ASSERT_GT(dropped.get_value(), 0);
  while (line_count < record_count - dropped.get_value()) read_some();
  log.flush();
  log.write_record(LogLevel::info, "last", "");
  while (output.find("\"last\"") == std::string::npos) read_some();
  EXPECT_THAT(output, testing::HasSubstr(R"("event":"log_records_dropped","message":"count=)"));
}

TEST_F(JsonLogTest, ReplacesInvalidUtf8) {
  log.write_record(LogLevel::info, "event",
                   "年\xe5\xb9 \xc0\x80 \xed\xa0\x80 \xf4\x90\x80\x80😀\xff");
  while (line_count == 0) read_some();
  EXPECT_THAT(output, testing::EndsWith("\"年�� �� ��� ����😀�\"}\n"));
}

}  // namespace
}  // namespace waybill
