#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "document/bson.h"

namespace waybill::document {

// The longest document key.
inline constexpr std::size_t max_key_bytes = 16 * kibibyte;

// A shard key definition such as {depot: 1, tracking_number: "hashed"}.
//
// A *shard key* is the concatenated encodings of the pattern's values; a hashed field contributes
// the encoding of its 64-bit hash. A *document key* identifies a document in its collection: the
// shard key followed by the encoded `_id`, or the shard key alone if `_id` is a ranged field of the
// pattern. A range's bounds are shard keys, so a range contains a document key exactly when it
// contains the shard key: either can be used for routing and for ownership checks.
class ShardKeyPattern {
 public:
  struct KeyField {
    std::string path;
    bool is_hashed = false;

    bool operator==(const KeyField&) const = default;
  };

  // The pattern {_id: 1}.
  ShardKeyPattern();
  // Accepts what shardCollection accepts: values of 1, and at most one "hashed".
  static Result<ShardKeyPattern> parse(DocumentView pattern);

  // Returns the pattern as BSON, in a canonical form: equal patterns have equal bytes.
  DocumentView get_document() const { return DocumentView(document_); }
  std::span<const KeyField> get_fields() const { return fields_; }
  bool has_hashed_prefix() const { return fields_.front().is_hashed; }
  // True if a document key is just the shard key.
  bool includes_ranged_id() const { return includes_ranged_id_; }
  bool operator==(const ShardKeyPattern&) const = default;

  // A missing field counts as null. An array on a path fails with shard_key_not_found.
  Result<std::string> extract_shard_key(DocumentView document) const;
  // Also fails if `document` has no `_id` or the key is longer than max_key_bytes.
  Result<std::string> extract_document_key(DocumentView document) const;
  // Returns the prefix of a valid `document_key` that is the shard key.
  std::string_view get_shard_key(std::string_view document_key) const;
  // Returns the unhashed value of field `field_index`, as extract_shard_key reads it.
  Result<ValueView> extract_value(DocumentView document, std::size_t field_index) const;
  // Appends the encoding, or the encoded hash, of the value of field `field_index`.
  void append_field_key(std::string& key, std::size_t field_index, ValueView value) const;

  // Encodes a range bound such as the `middle` of split or the `min` of moveRange: exactly the
  // pattern's fields, a hashed field holding the hash itself. All MinKey gives key_space_min and
  // all MaxKey gives key_space_max.
  Result<std::string> encode_bound(DocumentView bound) const;
  // The inverse of encode_bound. Ignores an `_id` that follows the shard key.
  Result<std::string> decode_bound(std::string_view bound) const;
  // False for a document's shard key that a client could not name as a bound, such as a regular
  // expression, or MaxKey, which as a bound means the end of the key space.
  bool is_expressible_bound(std::string_view shard_key) const;
  // Returns the `range_count` - 1 bounds that divide the hashes of the first field evenly.
  // Requires has_hashed_prefix().
  std::vector<std::string> get_even_hash_bounds(std::size_t range_count) const;

 private:
  explicit ShardKeyPattern(std::vector<KeyField> fields);

  std::vector<KeyField> fields_;
  std::string document_;
  bool includes_ranged_id_ = false;
};

}  // namespace waybill::document
