#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "document/shard_key_pattern.h"
#include "query/index_specification.h"

namespace waybill::query {
struct MatchNode;
}  // namespace waybill::query

namespace waybill::shard {

// A document with an array on an indexed path has one more key: this byte, which starts no other
// key, followed by its document key. An index without such keys allows tighter bounds.
inline constexpr std::string_view multikey_marker_prefix = "\xfe";

class ArrayComparisonCache;

// How the keys of one document in one index change.
struct KeyDifference {
  // Both are sorted.
  std::vector<std::string> removed_keys;
  std::vector<std::string> added_keys;
  // Of all keys of the new document.
  std::size_t new_key_count = 0;
  std::size_t new_key_bytes = 0;
};

// Returns duplicate_key for one value of each field of `index`. Error::detail is BSON with
// keyPattern and keyValue, in which a value with text that is not UTF-8 is hexadecimal.
Error make_duplicate_key_error(std::string_view collection_name,
                               const query::IndexSpecification& index,
                               std::span<const document::ValueView> values);

// An index that has entries. Copies share the compiled form, which any thread may use.
class Index {
 public:
  static Result<Index> compile(std::uint64_t id, query::IndexSpecification specification,
                               const document::ShardKeyPattern& pattern);

  std::uint64_t get_id() const { return id_; }
  bool is_unique() const { return is_unique_; }
  const query::IndexSpecification& get_specification() const;
  // Matches everything unless the index is partial. The first call compiles it, and fails if that
  // would exhaust an attempt's WorkBudget.
  Result<const query::MatchNode*> get_partial_filter() const;
  Result<bool> matches_partial_filter(document::DocumentView document) const;
  // True if another version of ICU has encoded the entries. get_keys then fails.
  bool has_incompatible_keys() const;
  // Of the queries and writes that have read the index in this process.
  std::uint64_t get_use_count() const;
  void add_uses(std::uint64_t count) const;

  // Returns the index keys of `document`, sorted and distinct; none if the index omits it. No key
  // of an index is a prefix of another. Fails on parallel arrays or an oversized key.
  Result<std::vector<std::string>> get_keys(document::DocumentView document) const;
  // True if the index has an entry of `document`.
  Result<bool> contains_document(document::DocumentView document) const;
  // Returns the difference between the results of get_keys for two versions of a document, and
  // encodes only the keys that differ. Returns nullopt unless get_keys succeeds for both, and both
  // take their keys from an array in the same way.
  std::optional<KeyDifference> compare_array_keys(document::DocumentView old_document,
                                                  document::DocumentView new_document,
                                                  ArrayComparisonCache& cache) const;
  // Returns about as many as get_keys, at a fraction of its cost.
  std::size_t estimate_key_count(document::DocumentView document) const;
  // Returns make_duplicate_key_error for `index_key`, which is a key of `document`.
  Error describe_duplicate(std::string_view collection_name, std::string_view index_key,
                           document::DocumentView document) const;

 private:
  struct Program;

  std::uint64_t id_ = 0;
  bool is_unique_ = false;
  std::shared_ptr<const Program> program_;
};

}  // namespace waybill::shard
