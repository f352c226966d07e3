#include "runtime/network.h"

#include <gtest/gtest.h>

#include <set>

#include "base/bytes.h"

namespace waybill {
namespace {

// Exposes the buffers of a Stream. Its handler consumes frames of frame_bytes.
class FakeStream final : public Stream, StreamHandler {
 public:
  FakeStream() { set_handler(*this); }

  using Stream::deliver_data;
  using Stream::deliver_reserved_input;
  using Stream::discard_shared_output;
  using Stream::get_pending_output;
  using Stream::get_reserved_input;
  using Stream::list_pending_output;

  std::size_t get_unsent_bytes() const override { return get_pending_bytes(); }
  const std::string& get_peer_address() const override { return peer_address_; }
  bool was_connected() const override { return true; }

  std::size_t frame_bytes = mebibyte;
  std::vector<std::string> frames;
  const char* last_input_address = nullptr;

 private:
  void request_flush() override {}
  void request_delivery() override {}
  void handle_close(const Error& /*error*/) override {}
  std::size_t handle_data(std::string_view data) override {
    last_input_address = data.data();
    std::size_t offset = 0;
    for (; offset + frame_bytes <= data.size(); offset += frame_bytes) {
      frames.emplace_back(data.substr(offset, frame_bytes));
    }
    reserve_input(frame_bytes);
    return offset;
  }

  std::string peer_address_;
};

TEST(StreamTest, ReceivesAFrameIntoOneBufferOfItsSize) {
  FakeStream stream;
  std::string expected_frame(1000, 'a');
  stream.deliver_data(expected_frame);
  std::set<const char*> buffer_addresses;
  while (stream.frames.empty()) {
    const std::span<char> space = stream.get_reserved_input();
    ASSERT_EQ(space.size(), stream.frame_bytes - expected_frame.size());
    const std::string chunk(std::min<std::size_t>(space.size(), 50'000),
                            static_cast<char>(expected_frame.size()));
    expected_frame += chunk;
    stream.deliver_reserved_input(chunk.copy(space.data(), chunk.size()));
    buffer_addresses.insert(stream.last_input_address);
  }
  EXPECT_EQ(buffer_addresses.size(), 1);
  EXPECT_TRUE(stream.frames.front() == expected_frame);
  EXPECT_TRUE(stream.get_reserved_input().empty());
}

TEST(StreamTest, KeepsInputThatExceedsTheReservation) {
  FakeStream stream;
  stream.frame_bytes = 4;
  for (const char* data : {"a", "bcdefghi", "j", "kl"}) stream.deliver_data(data);
  EXPECT_EQ(stream.frames, (std::vector<std::string>{"abcd", "efgh", "ijkl"}));
}

TEST(StreamTest, KeepsTheOrderOfSharedAndCopiedOutput) {
  FakeStream stream;
  std::string expected_output;
  SharedBytes first_bytes;
  for (int index = 0; index < 600; ++index) {
    const auto bytes = std::make_shared<const std::string>(index % 5 == 4 ? 10 : 10'000 + index,
                                                           static_cast<char>(index));
    if (index == 0) first_bytes = bytes;
    const std::string prefix(index % 3, '#');
    stream.write(prefix);
    stream.write_shared(bytes);
    expected_output.append(prefix).append(*bytes);
  }
  EXPECT_EQ(stream.get_unsent_bytes(), expected_output.size());

  const auto pieces = stream.list_pending_output(0);
  EXPECT_LT(pieces.size(), IOV_MAX);
  EXPECT_EQ(static_cast<const void*>(pieces[0].data()), first_bytes->data());

  std::size_t sent_bytes = 0;
  for (const std::size_t count : {0, 1, 9999, 1, 50'000, 1'000'000}) {
    sent_bytes += count;
    const std::size_t discarded_bytes = stream.discard_shared_output(sent_bytes);
    expected_output.erase(0, discarded_bytes);
    sent_bytes -= discarded_bytes;
    EXPECT_LT(sent_bytes, 11'000);
    std::string listed_output;
    for (const std::string_view piece : stream.list_pending_output(sent_bytes))
      listed_output.append(piece);
    EXPECT_TRUE(listed_output == expected_output.substr(sent_bytes));
  }

  EXPECT_TRUE(stream.get_pending_output() == expected_output);
  EXPECT_EQ(stream.get_unsent_bytes(), expected_output.size());
}

}  // namespace
}  // namespace waybill
