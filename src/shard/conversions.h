#pragma once

// Conversions between message types and the shard's own.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/result.h"
#include "document/key_interval.h"
#include "document/shard_key_pattern.h"
#include "messages/shard.pb.h"

namespace waybill::shard {

using document::KeyInterval;
using IntervalMessages = google::protobuf::RepeatedPtrField<messages::Interval>;

inline KeyInterval decode_interval(const messages::Interval& interval) {
  return {interval.min(), interval.max()};
}

inline messages::Interval encode_interval(const KeyInterval& interval) {
  messages::Interval message;
  message.set_min(interval.min);
  message.set_max(interval.max);
  return message;
}

// Returns a non-empty interval with short bounds that holds the same document keys as the non-empty
// [min, max). A filter's bound can have megabytes, and a retry record's storage key contains one.
inline KeyInterval shorten_interval(std::string_view min, std::string_view max) {
  // A comparison with a document key or a range's bound reads no further.
  constexpr std::size_t max_bytes = document::max_key_bytes + 1;
  KeyInterval shortened{std::string(min.substr(0, max_bytes)),
                        std::string(max.substr(0, max_bytes))};
  if (max.size() > max_bytes) shortened.max.push_back('\0');
  return shortened;
}

// Returns an interval set.
inline std::vector<KeyInterval> decode_intervals(const IntervalMessages& encoded) {
  std::vector<KeyInterval> intervals;
  intervals.reserve(encoded.size());
  for (const messages::Interval& interval : encoded) {
    if (interval.min() < interval.max())
      intervals.push_back(shorten_interval(interval.min(), interval.max()));
  }
  document::normalize_intervals(intervals);
  return intervals;
}

// Returns the least key above `key`.
inline std::string get_next_key(std::string_view key) { return std::string(key).append(1, '\0'); }

// Returns the least interval that contains an interval set.
inline KeyInterval get_hull(std::span<const KeyInterval> intervals) {
  if (intervals.empty()) return {"", ""};
  return {intervals.front().min, intervals.back().max};
}

// Parses a stored value into `message`, which keeps its memory.
inline Status parse_record(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  return make_error(ErrorCode::corruption, "malformed {} of {} bytes", message.GetTypeName(),
                    bytes.size());
}

template <typename Message>
Result<Message> parse_record(std::string_view bytes) {
  Message message;
  RETURN_IF_ERROR(parse_record(bytes, message));
  return message;
}

}  // namespace waybill::shard
