#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "document/key_encoding.h"
#include "document/shard_key_pattern.h"
#include "query/query_context.h"

namespace waybill::query {

namespace text {
class TextIndex;
}  // namespace text

inline constexpr std::size_t max_index_count = 64;
// All specifications of a collection travel with its routing table, and fit in one reply.
inline constexpr std::size_t max_index_specification_bytes = 64 * kibibyte;

struct IndexField {
  // What the index stores instead of the field's values.
  enum class Derivation : std::uint8_t { none, spherical_cells, planar_cells, terms };

  std::string path;
  document::Direction direction = document::Direction::ascending;
  bool is_hashed = false;
  // Equal for all fields of an index.
  Collation collation;
  Derivation derivation = Derivation::none;

  bool is_derived() const { return derivation != Derivation::none; }
  bool is_geospatial() const {
    return derivation == Derivation::spherical_cells || derivation == Derivation::planar_cells;
  }
  // False if the keys hold something else than the field's values.
  bool has_values() const { return !is_hashed && !is_derived(); }
  bool operator==(const IndexField&) const = default;
};

// One element of createIndexes' `indexes`. Catalogs and messages store `document`.
struct IndexSpecification {
  // Refuses wildcard keys and unknown options by name.
  static Result<IndexSpecification> parse(DocumentView specification,
                                          bool ignores_unknown_options = false);
  // For a `document` of the catalog. It does not validate the partial filter again.
  static Result<IndexSpecification> load(DocumentView document);

  // The normalized specification, as listIndexes returns it. Parsing it gives the same object.
  std::string document;
  std::string name;
  std::vector<IndexField> fields;
  bool is_unique = false;
  bool is_sparse = false;
  bool is_hidden = false;
  // Its entries are sharded by its first field; see docs/global_indexes.md.
  bool is_global = false;
  // Zero bytes unless the index is partial.
  std::string partial_filter;
  // Empty until check_new_index, which only one thread may call, has compared the partial filter.
  mutable std::string canonical_filter;
  std::optional<std::int64_t> expire_after_seconds;
  // Of the points in a 2d index.
  double min_coordinate = -180;
  double max_coordinate = 180;
  // Null unless a field has Derivation::terms.
  std::shared_ptr<const text::TextIndex> text;
  // The parsed document had a collation, even if that was the simple one.
  bool has_collation_option = false;

  // Such an index omits the documents that have no value for any derived field.
  bool has_derived_field() const { return std::ranges::any_of(fields, &IndexField::is_derived); }
  // True if release 0.2.0 cannot parse `document`.
  bool requires_release_0_3() const;
  Collation get_collation() const { return fields.front().collation; }
  // Fails if the index has, or would have, the keys of another version of ICU.
  Status check_collation_version() const;
  // Returns the definition with this binary's version of ICU, for an index that is yet to be built.
  Result<IndexSpecification> adopt_collation_version() const;
  // Returns this index with `collation`, which is BSON, in this binary's version.
  Result<IndexSpecification> replace_collation(DocumentView collation) const;
  // Returns `document` with `value` for `option`, which a missing value removes.
  std::string replace_option(std::string_view option, ValueView value) const;
  DocumentView get_key_pattern() const { return DocumentView(document).get("key").as_document(); }
};

// Returns the specification of the index `_id_`, which every collection lists. Requires a valid
// `collation`, which is the collection's default.
IndexSpecification make_id_index(DocumentView collation = {});

// Returns the specification that shardCollection adds for `pattern`, unless it is {_id: 1}.
IndexSpecification make_shard_key_index(const document::ShardKeyPattern& pattern);

// Returns true if `index` is new and false if `existing` already holds it. Fails, with MongoDB's
// codes, on a conflict of names or options, or if there would be more than max_index_count.
// With `is_restore`, it accepts the sizes, names and equivalent filters that an earlier release
// allowed.
Result<bool> check_new_index(const IndexSpecification& index,
                             std::span<const IndexSpecification> existing, bool is_restore = false);

// For a sharded collection: fails if `index` is unique, and has a collation or does not start with
// the shard key.
Status check_index_for_sharding(const IndexSpecification& index,
                                const document::ShardKeyPattern& pattern);

// False if the order of document keys already serves `index`, so that it needs no entries.
bool needs_index_entries(const IndexSpecification& index, const document::ShardKeyPattern& pattern);

// Under the shard key {_id: "hashed"}, the document keys make `_id` unique but do not order it.
// This index then holds the entries of `_id_`, and no listing shows it. Its second field only makes
// it an ordinary index, and is part of the stored format.
const IndexSpecification& get_id_order_index();
bool needs_id_order_index(const document::ShardKeyPattern& pattern);

// Returns the position in `indexes` of the one that `hint` (a name or a key pattern) selects. Fails
// with AmbiguousIndexKeyPattern if several indexes have the pattern.
Result<std::optional<std::size_t>> find_index(ValueView hint,
                                              std::span<const IndexSpecification> indexes);

}  // namespace waybill::query
