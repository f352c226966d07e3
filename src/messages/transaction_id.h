#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/hybrid_clock.h"

namespace waybill::messages {

// Identifies one attempt of a transaction. Encodings sort by snapshot_time.
//
//   encoding = snapshot_time:8 nonce:8 number:8 session      (big-endian)
struct TransactionId {
  static constexpr std::size_t session_offset = 24;
  static constexpr std::size_t max_session_bytes = 64;

  static std::optional<TransactionId> parse(std::string_view bytes) {
    if (bytes.size() <= session_offset || bytes.size() > session_offset + max_session_bytes)
      return std::nullopt;
    return TransactionId{
        HybridTime{load_big_endian<std::uint64_t>(bytes.data())},
        load_big_endian<std::uint64_t>(bytes.data() + 8),
        static_cast<std::int64_t>(load_big_endian<std::uint64_t>(bytes.data() + 16)),
        std::string(bytes.substr(session_offset))};
  }

  std::string encode() const {
    std::string bytes;
    append_big_endian(bytes, to_underlying(snapshot_time));
    append_big_endian(bytes, nonce);
    append_big_endian(bytes, static_cast<std::uint64_t>(number));
    return bytes.append(session);
  }

  std::string_view get_session_uuid() const { return std::string_view(session).substr(0, 16); }
  // Empty without authentication.
  std::string_view get_user_checksum() const {
    return std::string_view(session).substr(get_session_uuid().size());
  }

  HybridTime snapshot_time{};
  // A driver can start one number on two routers.
  std::uint64_t nonce = 0;
  // The driver's txnNumber.
  std::int64_t number = 0;
  // As in WriteIdentity: the 16 bytes of lsid.id, then the checksum of the user's name, if any.
  std::string session;
};

}  // namespace waybill::messages
