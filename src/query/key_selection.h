#pragma once

// Derives from a filter the keys that matching documents can have. These functions accept any
// filter; only Matcher::compile reports a malformed one.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "document/key_interval.h"
#include "document/shard_key_pattern.h"
#include "query/query_context.h"

namespace waybill::query {

struct PointKey {
  // The document key if is_document_key, otherwise the shard key. It is cut after
  // max_key_bytes + 1 bytes, since no document has a key of that length.
  std::string key;
  bool is_document_key = false;
  // True if the filter says nothing else: every document with this key matches, and the filter is
  // well-formed, so no Matcher is needed.
  bool is_exact = false;
};

// The fast path: returns the one key of a filter whose top-level equalities (a value, or $eq, also
// inside $and) fix every field of the shard key. The key reuses the memory of the empty `buffer`.
// With `is_collated`, an equality with a string fixes nothing, since keys hold the string's bytes.
std::optional<PointKey> select_point_key(DocumentView filter,
                                         const document::ShardKeyPattern& pattern,
                                         bool is_collated = false, std::string buffer = {});

struct KeySelection {
  // An interval set in the space of document keys that holds every matching document. Empty if no
  // document can match.
  std::vector<document::KeyInterval> intervals;
  // True if each interval holds at most one document, whose key is the interval's `min` ($in).
  bool are_document_keys = false;
  // True if every document in the intervals matches and the filter is well-formed.
  bool is_exact = false;

  bool has_all_keys() const {
    return intervals.size() == 1 && intervals.front() == document::KeyInterval();
  }
};

// The general case: equalities, $in, ranges, anchored regular expressions, $and and $or.
KeySelection select_keys(DocumentView filter, const document::ShardKeyPattern& pattern,
                         Collation collation = {});

}  // namespace waybill::query
