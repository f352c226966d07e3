#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "router/protocol/request.h"

namespace waybill::router {

// A driver ends each command with its shared fields, the trailer. The trailers of one application
// differ only in the session, the transaction number and the times. So one comparison replaces the
// validation and the parsing of a trailer that has been parsed before. See journal/router_steps.md.
class TrailerCache {
 public:
  // Does what validate_message and parse_request do if both would succeed and the trailer is known.
  // Otherwise returns false, and leaves the SharedFields of `request` unchanged.
  bool parse_known_request(const wire::Message& message, Request& request);
  // Requires that parse_request has filled `request` from `message` without an error. Only a sample
  // of the trailers is kept, so that those which never repeat cost little.
  void observe_request(const wire::Message& message, const Request& request);

 private:
  // Offsets are from the start of the trailer, and zero if the field is absent.
  struct Entry {
    // Returns true if `trailer` differs only in the variable values, which it then copies.
    bool adopt_values(std::string_view trailer);

    // The first eight of `bytes`, none of which is variable.
    std::uint64_t first_bytes = 0;
    // Includes the terminator of the command.
    std::string bytes;
    std::uint16_t database_offset = 0;
    std::uint16_t session_id_offset = 0;
    std::uint16_t transaction_number_offset = 0;
    std::uint16_t cluster_time_offset = 0;
    std::uint16_t after_time_offset = 0;
    // Only the sizes of its views are valid.
    SharedFields fields;
  };

  const Entry* find_entry(std::string_view body);

  std::vector<Entry> entries_;
  std::uint64_t observed_count_ = 0;
  std::size_t next_replaced_index_ = 0;
};

}  // namespace waybill::router
