#include "wire/message.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>

#include "base/bytes.h"

namespace waybill::wire {
namespace {

using namespace std::string_literals;

const std::string empty_document = "\x05\0\0\0\0"s;
const std::string null_field_document = "\x08\0\0\0\x0Ax\0\0"s;

std::string make_frame(std::uint32_t flags, const std::vector<DocumentSequence>& sequences = {}) {
  std::string frame;
  begin_message(frame, 7, 3, flags);
  frame += null_field_document;
  for (const DocumentSequence& sequence : sequences) append_sequence(frame, sequence);
  finish_frame(frame, 0);
  return frame;
}

TEST(MessageTest, ParsesBodyAndSequence) {
  const std::string documents = empty_document + null_field_document;
  const std::string frame = make_frame(more_to_come_flag, {{"documents", documents}});
  ASSERT_EQ(*get_frame_size(frame), frame.size());
  Message message = *parse_message(frame);
  EXPECT_EQ(message.request_id, 7);
  EXPECT_EQ(message.response_to, 3);
  EXPECT_EQ(message.flags, more_to_come_flag);
  EXPECT_EQ(message.body, null_field_document);
  ASSERT_EQ(message.sequences.size(), 1);
  EXPECT_EQ(message.sequences[0].identifier, "documents");
  EXPECT_EQ(take_document(message.sequences[0].documents), empty_document);
  EXPECT_EQ(take_document(message.sequences[0].documents), null_field_document);
  EXPECT_TRUE(message.sequences[0].documents.empty());
}

TEST(MessageTest, RejectsFrameSizeOutOfBounds) {
  for (const std::uint32_t size : {0U, 15U, 48'000'001U, 0xFFFFFFFFU}) {
    std::string prefix;
    append_little_endian(prefix, size);
    EXPECT_FALSE(get_frame_size(prefix).ok()) << size;
  }
}

TEST(MessageTest, RejectsEveryTruncatedBody) {
  const std::string frame = make_frame(0);
  for (std::size_t size = header_bytes; size < frame.size(); ++size) {
    EXPECT_FALSE(parse_message(std::string_view(frame).substr(0, size)).ok()) << size;
  }
}

TEST(MessageTest, RejectsInvalidSections) {
  EXPECT_FALSE(parse_message(make_frame(1U << 5)).ok());
  EXPECT_FALSE(parse_message(make_frame(0) + '\0' + empty_document).ok());
  EXPECT_FALSE(parse_message(make_frame(0, {{"a", empty_document}, {"a", empty_document}})).ok());
  EXPECT_FALSE(parse_message(make_frame(0, {{"a", null_field_document.substr(0, 7)}})).ok());
}

TEST(MessageTest, VerifiesChecksum) {
  std::string frame = make_frame(checksum_present_flag);
  store_little_endian<std::uint32_t>(frame.data(), frame.size() + 4);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> crc;
  crc.process_bytes(frame.data(), frame.size());
  append_little_endian<std::uint32_t>(frame, crc.checksum());
  EXPECT_EQ(parse_message(frame)->body, null_field_document);
  frame[4] ^= 1;
  EXPECT_FALSE(parse_message(frame).ok());
}

}  // namespace
}  // namespace waybill::wire
