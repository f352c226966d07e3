#pragma once

// The usual results of a command's first statements, at two bits each, lowest bits first:
//   0 no result   1 no match   2 one document, not modified   3 one document, modified

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "messages/shard.pb.h"

namespace waybill::shard {

// Every write rewrites the mark and every migration carries it, so it stays small.
inline constexpr std::uint32_t max_packed_result_count = 1024;

inline std::optional<messages::StatementResult> find_packed_result(std::string_view packed,
                                                                   std::uint32_t statement_index) {
  if (statement_index / 4 >= packed.size()) return std::nullopt;
  const unsigned code =
      (static_cast<std::uint8_t>(packed[statement_index / 4]) >> (statement_index % 4 * 2)) & 3U;
  if (code == 0) return std::nullopt;
  messages::StatementResult result;
  result.set_count(code >= 2 ? 1 : 0);
  result.set_modified_count(code == 3 ? 1 : 0);
  return result;
}

// Returns false if the result of the single-document statement needs a record of its own.
inline bool pack_result(std::string& packed, std::uint32_t statement_index,
                        const messages::StatementResult& result) {
  if (statement_index >= max_packed_result_count || result.has_error() ||
      !result.document().empty() || !result.upserted_id().empty()) {
    return false;
  }
  CHECK(result.modified_count() <= result.count() && result.count() <= 1,
        "a single-document statement has count={} modified_count={}", result.count(),
        result.modified_count());
  CHECK(!find_packed_result(packed, statement_index), "statement {} was executed twice",
        statement_index);
  packed.resize(std::max<std::size_t>(packed.size(), statement_index / 4 + 1));
  const std::uint64_t code = 1 + result.count() + result.modified_count();
  char& byte = packed[statement_index / 4];
  byte = static_cast<char>(byte | (code << (statement_index % 4 * 2)));
  return true;
}

// A statement has one result in the whole cluster, so two shards never disagree about it.
inline void merge_packed_results(std::string& packed, std::string_view other) {
  packed.resize(std::max(packed.size(), other.size()));
  for (std::size_t index = 0; index < other.size(); ++index) {
    packed[index] = static_cast<char>(packed[index] | other[index]);
  }
}

}  // namespace waybill::shard
