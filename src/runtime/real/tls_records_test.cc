// The rules of RFC 8446, sections 4.6.3, 5 and 6, that OpenSSL as a peer never puts to the test.
// security/tls_test.cc has the others.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <functional>

#include "runtime/real/testing/tls_record_peer.h"

namespace waybill::testing {
namespace {

constexpr std::size_t max_content_bytes = 16 * kibibyte;
constexpr std::uint64_t max_records_per_key = 10;

std::string make_ticket(std::uint32_t body_bytes) {
  std::string ticket;
  append_big_endian(ticket, (4U << 24U) | body_bytes);
  return ticket + std::string(body_bytes, 't');
}

TEST(TlsRecordsTest, ReplacesItsKeyAtTheRecordLimit) {
  TlsRecordPeer peer(true, max_records_per_key);
  for (int index = 0; index < 35; ++index) ASSERT_EQ(*peer.get_records().write_some("a"), 1);
  peer.receive_records();
  EXPECT_EQ(peer.received_data, std::string(35, 'a'));
  EXPECT_EQ(peer.key_update_count, 3);
  EXPECT_EQ(peer.max_record_count, max_records_per_key + 1);
}

TEST(TlsRecordsTest, AcceptsPaddingAndEmptyRecords) {
  TlsRecordPeer peer(false, max_records_per_key);
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 32; ++index) peer.add_record(data_type, "", index);
    peer.add_record(data_type, "a", max_content_bytes - 1);
  }
  peer.deliver_bytes();
  EXPECT_EQ(peer.error, "");
  EXPECT_EQ(peer.delivered_data, "aaa");
}

TEST(TlsRecordsTest, JoinsAndSeparatesHandshakeMessages) {
  TlsRecordPeer peer(true, max_records_per_key);
  const std::string messages = make_ticket(20) + make_ticket(0) + std::string(key_update_request);
  for (std::size_t offset = 1; offset < messages.size(); ++offset) {
    peer.add_record(handshake_type, messages.substr(0, offset));
    peer.add_record(handshake_type, messages.substr(offset));
    peer.sender.update_key();
    peer.add_record(data_type, "a");
  }
  peer.deliver_bytes();
  EXPECT_EQ(peer.error, "");
  EXPECT_EQ(peer.delivered_data, std::string(messages.size() - 1, 'a'));
  ASSERT_EQ(*peer.get_records().write_some("reply"), 5);
  peer.receive_records();
  EXPECT_EQ(peer.key_update_count, 1);
  EXPECT_EQ(peer.received_data, "reply");
}

TEST(TlsRecordsTest, ReportsAnAlertAndAnswersNone) {
  TlsRecordPeer peer(false, max_records_per_key);
  peer.add_record(alert_type, "\x02\x50");
  peer.add_record(data_type, "after");
  peer.deliver_bytes();
  peer.receive_records();
  EXPECT_THAT(peer.error, ::testing::HasSubstr("internal error"));
  EXPECT_EQ(peer.delivered_data, "");
  EXPECT_EQ(peer.alert, std::nullopt);
}

struct Violation {
  const char* name;
  std::function<void(TlsRecordPeer&)> add_records;
  int expected_alert;
  bool is_client = false;
};

std::function<void(TlsRecordPeer&)> make_record(char type, std::string content,
                                                std::size_t padding_bytes = 0) {
  return [=](TlsRecordPeer& peer) { peer.add_record(type, content, padding_bytes); };
}

std::vector<Violation> list_violations() {
  constexpr int unexpected = SSL_AD_UNEXPECTED_MESSAGE;
  const std::string update(key_update);
  return {
      {"long content", make_record(data_type, std::string(max_content_bytes + 1, 'a')),
       SSL_AD_RECORD_OVERFLOW},
      {"long padding", make_record(data_type, "a", max_content_bytes), SSL_AD_RECORD_OVERFLOW},
      {"only padding", make_record(0, "", 9), unexpected},
      {"no plain text", [](auto& peer) { peer.unsent_bytes += peer.sender.seal_record(""); },
       SSL_AD_BAD_RECORD_MAC},
      {"omitted record", [](auto& peer) { peer.sender.seal_record("a\x17"); },
       SSL_AD_BAD_RECORD_MAC},
      {"unannounced key", [](auto& peer) { peer.sender.update_key(); }, SSL_AD_BAD_RECORD_MAC},
      {"old key", make_record(handshake_type, update), SSL_AD_BAD_RECORD_MAC},
      {"unknown type", make_record(24, "a"), unexpected},
      {"protected change_cipher_spec", make_record(20, "\x01"), unexpected},
      {"late change_cipher_spec",
       [](auto& peer) { peer.unsent_bytes.append("\x14\x03\x03\0\x01\x01", 6); }, unexpected},
      {"empty handshake record", make_record(handshake_type, ""), unexpected},
      {"data within a message", make_record(handshake_type, update.substr(0, 2)), unexpected},
      {"message after a key update", make_record(handshake_type, update + update), unexpected},
      {"unknown request_update", make_record(handshake_type, update.substr(0, 4) + '\x02'),
       SSL_AD_ILLEGAL_PARAMETER},
      {"ticket of a client", make_record(handshake_type, make_ticket(20)), unexpected},
      {"long ticket", make_record(handshake_type, make_ticket(1 << 20).substr(0, 4)), unexpected,
       true},
      {"certificate request", make_record(handshake_type, std::string("\x0d\0\0\0", 4)), unexpected,
       true},
      {"33 key updates",
       [](auto& peer) {
         for (int index = 0; index < 33; ++index) {
           peer.add_record(handshake_type, key_update);
           peer.sender.update_key();
         }
       },
       unexpected},
  };
}

TEST(TlsRecordsTest, EndsTheConnectionWithAnAlertAfterAViolation) {
  for (const Violation& violation : list_violations()) {
    SCOPED_TRACE(violation.name);
    TlsRecordPeer peer(violation.is_client, max_records_per_key);
    peer.add_record(data_type, "before");
    violation.add_records(peer);
    peer.add_record(data_type, "after");
    peer.deliver_bytes();
    EXPECT_EQ(peer.delivered_data, "before");
    EXPECT_NE(peer.error, "");
    EXPECT_FALSE(peer.get_records().write_some("reply").ok());
    peer.receive_records();
    EXPECT_EQ(peer.alert, violation.expected_alert);
  }
}

}  // namespace
}  // namespace waybill::testing
