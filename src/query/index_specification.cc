#include "query/index_specification.h"

#include <algorithm>
#include <set>

#include "document/builder.h"
#include "document/compare.h"
#include "document/json.h"
#include "document/path.h"
#include "document/text.h"
#include "query/match/match_node.h"
#include "query/path_values.h"
#include "query/text/text_index.h"

namespace waybill::query {
namespace {

using document::Direction;
using document::ShardKeyPattern;
using Derivation = IndexField::Derivation;

template <typename... Arguments>
Error refuse_index(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::cannot_create_index, format, std::forward<Arguments>(arguments)...);
}

// As is_plain_path, but a component after the first may be a field of a DBRef.
bool is_indexable_path(std::string_view path) {
  std::string plain(path);
  for (std::size_t dot = 0; (dot = plain.find(".$", dot)) != std::string::npos;) {
    if (document::is_reference_field(document::split_path(path.substr(++dot)).head))
      plain[dot] = '_';
  }
  return document::is_plain_path(plain);
}

Result<IndexField> parse_key_field(const Field& field) {
  const auto& [path, value] = field;
  const std::string_view type = value.is_string() ? value.as_string() : "";
  if ((type == "2dsphere" || type == "2d") && is_indexable_path(path)) {
    return IndexField{
        .path = std::string(path),
        .derivation = type == "2d" ? Derivation::planar_cells : Derivation::spherical_cells};
  }
  if (type == "text") return IndexField{.path = std::string(path), .derivation = Derivation::terms};
  if (path == "$**" || path.ends_with(".$**") ||
      (value.is_string() && value.as_string() != "hashed")) {
    return refuse_index("the index type {} is not supported",
                        value.is_string() ? value.as_string() : "wildcard");
  }
  if (!is_indexable_path(path)) return refuse_index("invalid index key field '{}'", path);
  if (value.is_string()) return IndexField{.path = std::string(path), .is_hashed = true};
  if (!value.is_number() || !value.is_truthy() || document::is_nan(value)) {
    return refuse_index("Values in the index key pattern must be non-zero numbers or \"hashed\"");
  }
  return IndexField{std::string(path),
                    value.to_double() < 0 ? Direction::descending : Direction::ascending};
}

Status check_field_types(std::span<const IndexField> fields) {
  const auto derived = std::ranges::find_if(fields, &IndexField::is_derived);
  if (derived == fields.end()) return {};
  for (const IndexField& field : fields) {
    if (!field.has_values() && field.derivation != derived->derivation)
      return refuse_index("an index cannot have fields of two special types");
    if (field.derivation == Derivation::planar_cells && &field != &fields.front())
      return make_error(ErrorCode{&field == &*derived ? 16801 : 16800},
                        "only the first field of an index can be 2d");
  }
  return {};
}

Result<std::vector<IndexField>> parse_key_pattern(DocumentView pattern) {
  if (pattern.empty() || pattern.count_fields() > max_key_path_count) {
    return refuse_index("an index must have between 1 and {} keys", max_key_path_count);
  }
  std::vector<IndexField> fields;
  for (const Field& field : pattern) {
    if (field.name == text::weight_field && text::has_text_field(pattern)) continue;
    if (std::ranges::count(fields, field.name, &IndexField::path) != 0) {
      return make_error(ErrorCode::bad_value, "the index key field '{}' is repeated", field.name);
    }
    ASSIGN_OR_RETURN(fields.emplace_back(), parse_key_field(field));
  }
  RETURN_IF_ERROR(check_field_types(fields));
  if (std::ranges::count_if(fields, &IndexField::is_hashed) <= 1) return fields;
  return make_error(ErrorCode{31303}, "A maximum of one index field is allowed to be hashed");
}

bool is_valid_partial_filter(const MatchNode& node) {
  const bool is_comparison =
      node.kind >= MatchKind::equal && node.kind <= MatchKind::greater_or_equal;
  if (node.kind == MatchKind::all_of || node.kind == MatchKind::any_of) {
    return std::ranges::all_of(node.children, is_valid_partial_filter);
  }
  // Several threads evaluate a partial filter at once, which a Regex does not allow.
  return is_comparison || node.kind == MatchKind::exists || node.kind == MatchKind::type ||
         (node.kind == MatchKind::in && node.operands->regexes.empty());
}

Status check_partial_filter(ValueView value) {
  if (!value.is_document()) {
    return make_error(ErrorCode::type_mismatch, "partialFilterExpression must be an object");
  }
  ASSIGN_OR_RETURN(const MatchNode filter, parse_filter_for_planning(value.as_document()));
  if (!is_valid_partial_filter(filter)) {
    return refuse_index("Expression not supported in partial index: {}",
                        document::format_value(value));
  }
  return {};
}

Status parse_collation(ValueView value, IndexSpecification& index, document::Builder& normalized) {
  if (!value.is_document())
    return make_error(ErrorCode::type_mismatch, "The field 'collation' must be an object");
  if (value.as_document().empty())
    return make_error(ErrorCode::bad_value, "The field 'collation' cannot be an empty object");
  ASSIGN_OR_RETURN(const Collation collation, Collation::parse(value.as_document()));
  for (IndexField& field : index.fields) field.collation = collation;
  index.has_collation_option = true;
  if (collation.is_simple()) return {};
  const bool is_current = document::check_collation_version(value.as_document()).ok();
  const std::string specification = collation.format_specification();
  normalized.append_value("collation", is_current ? DocumentView(specification).as_value() : value);
  return {};
}

// MongoDB accepts the options of geospatial indexes on any index.
bool is_grid_option(std::string_view name) {
  return name == "min" || name == "max" || name == "bits" || name == "finestIndexedLevel" ||
         name == "coarsestIndexedLevel";
}

// Appends the option to `normalized`, or returns false if it is unknown.
Result<bool> parse_option(const Field& option, IndexSpecification& index,
                          document::Builder& normalized) {
  const auto& [name, value] = option;
  if (name == "unique" || name == "sparse" || name == "hidden" || name == "global" ||
      name == "background") {
    if (!value.is_boolean() && !value.is_number()) {
      return make_error(ErrorCode::type_mismatch, "The field '{}' must be a boolean", name);
    }
    if (name == "unique") index.is_unique = value.is_truthy();
    if (name == "sparse") index.is_sparse = value.is_truthy();
    if (name == "global") index.is_global = value.is_truthy();
    if (name == "hidden") index.is_hidden = value.is_truthy();
    if (value.is_truthy() || name == "sparse" || name == "background") {
      normalized.append_boolean(name, value.is_truthy());
    }
  } else if (name == "partialFilterExpression") {
    index.partial_filter = value.payload();
    normalized.append_field(option);
  } else if (name == "expireAfterSeconds") {
    if (!value.is_number() || document::is_nan(value) || value.to_int64() < 0 ||
        !std::in_range<std::int32_t>(value.to_int64())) {
      return refuse_index("expireAfterSeconds must be a number between 0 and 2147483647");
    }
    index.expire_after_seconds = value.to_int64();
    normalized.append_integer(name, value.to_int64());
  } else if (is_grid_option(name)) {
    if (!value.is_number())
      return make_error(ErrorCode::type_mismatch, "The field '{}' must be a number", name);
    // The last three tune only the speed of MongoDB's cells.
    if (name == "min") index.min_coordinate = value.to_double();
    if (name == "max") index.max_coordinate = value.to_double();
    normalized.append_field(option);
  } else if (name == "2dsphereIndexVersion" || name == "textIndexVersion") {
    // Dumps of old servers have them on any index, and MongoDB discards them too.
    if (!value.is_number())
      return make_error(ErrorCode::type_mismatch, "The field '{}' must be a number", name);
  } else if (name == "collation") {
    RETURN_IF_ERROR(parse_collation(value, index, normalized));
  } else if (name == "dropDups" || (index.text && text::is_text_option(name))) {
    // MongoDB ignores the obsolete dropDups too.
    return true;
  } else if (name == "storageEngine" || name == "wildcardProjection" || name == "clustered" ||
             name == "prepareUnique") {
    return make_error(ErrorCode::not_implemented, "the index option {} is not supported", name);
  } else {
    return false;
  }
  return true;
}

bool is_id_index(const IndexSpecification& index) {
  return index.fields.size() == 1 && index.fields.front().path == "_id" &&
         index.fields.front().has_values();
}

Status check_global_index(const IndexSpecification& index, DocumentView key) {
  bool has_named_kind = false;
  for (const Field& field : key) has_named_kind |= !field.value.is_number();
  const auto has_position = [](const IndexField& field) {
    return has_numeric_component(field.path);
  };
  const std::array<std::pair<bool, std::string_view>, 5> features{{
      {index.is_hidden, "be hidden"},
      {index.expire_after_seconds.has_value(), "have expireAfterSeconds"},
      {!index.get_collation().is_simple(),
       "have a collation; pass {locale: 'simple'} if the collection has one"},
      {has_named_kind, "have a hashed field, or any other that is not 1 or -1"},
      {std::ranges::any_of(index.fields, has_position), "have a number in a field's path"},
  }};
  for (const auto& [is_used, text] : features) {
    if (is_used) return refuse_index("the global index {} cannot {}", index.name, text);
  }
  return {};
}

Status check_option_combination(const IndexSpecification& index, DocumentView specification) {
  if (index.is_global)
    RETURN_IF_ERROR(check_global_index(index, specification.get("key").as_document()));
  if (index.is_sparse && !index.partial_filter.empty()) {
    return refuse_index("cannot mix \"partialFilterExpression\" and \"sparse\" options");
  }
  if (index.expire_after_seconds && index.fields.size() > 1) {
    return refuse_index(
        "TTL indexes are single-field indexes, compound indexes do not support TTL");
  }
  if (index.is_unique && std::ranges::any_of(index.fields, &IndexField::is_hashed)) {
    return make_error(ErrorCode{16764}, "Currently hashed indexes cannot guarantee uniqueness");
  }
  if (index.is_unique && index.has_derived_field())
    return refuse_index("a unique text or geospatial index is not supported");
  if (index.text && !index.get_collation().is_simple())
    return refuse_index("a text index requires the option collation: {{locale: 'simple'}}");
  if (!(index.min_coordinate < index.max_coordinate))
    return make_error(ErrorCode::invalid_options, "the min of a 2d index must be below its max");
  if (!is_id_index(index)) return {};
  if (index.fields.front().direction == Direction::descending) {
    return make_error(ErrorCode::bad_value, "The key of an _id index must be {{_id: 1}}");
  }
  for (const char* name :
       {"unique", "sparse", "hidden", "global", "expireAfterSeconds", "partialFilterExpression"}) {
    if (specification.get(name).is_missing()) continue;
    return make_error(ErrorCode::invalid_index_specification_option,
                      "The field '{}' is not valid for an _id index specification", name);
  }
  return {};
}

Status check_required_field(DocumentView specification, std::string_view name, BsonType type) {
  const ValueView value = specification.get(name);
  if (value.type() == type) return {};
  return make_error(value.is_missing() ? ErrorCode::failed_to_parse : ErrorCode::type_mismatch,
                    "The '{}' field of an index specification is required, with type {}", name,
                    document::get_type_name(type));
}

// Returns bytes that are equal for filters that differ only in the order and the nesting of their
// conditions, or in the types of equal numbers. Requires is_valid_partial_filter.
std::string encode_canonical_filter(const MatchNode& node) {
  std::set<std::string> parts;
  if (node.kind == MatchKind::all_of || node.kind == MatchKind::any_of) {
    for (std::vector<const MatchNode*> pending{&node}; !pending.empty();) {
      const MatchNode& next = *pending.back();
      pending.pop_back();
      if (next.kind != node.kind) {
        parts.insert(encode_canonical_filter(next));
        continue;
      }
      for (const MatchNode& child : next.children) pending.push_back(&child);
    }
    if (parts.size() == 1) return *parts.begin();
  }
  if (!node.operand.is_missing()) parts.insert(document::encode_key(node.operand));
  if (node.operands != nullptr) {
    for (const ValueView value : node.operands->values) parts.insert(document::encode_key(value));
    for (const std::int64_t type : node.operands->integers) parts.insert(std::to_string(type));
  }
  std::string bytes =
      fmt::format("{}:{}:{}", static_cast<int>(node.kind), node.path.size(), node.path);
  for (const std::string& part : parts) bytes += fmt::format("{}:{}", part.size(), part);
  return bytes;
}

bool has_equal_filter(const IndexSpecification& left, const IndexSpecification& right) {
  return document::are_values_equal(DocumentView(left.partial_filter).as_value(),
                                    DocumentView(right.partial_filter).as_value());
}

bool has_equivalent_filter(const IndexSpecification& left, const IndexSpecification& right) {
  const auto encode_filter = [](const IndexSpecification& index) -> const std::string& {
    if (index.canonical_filter.empty()) {
      index.canonical_filter = encode_canonical_filter(
          parse_filter_for_planning(DocumentView(index.partial_filter)).value());
    }
    return index.canonical_filter;
  };
  return has_equal_filter(left, right) || encode_filter(left) == encode_filter(right);
}

// Two indexes with one signature are the same index, whatever their names and other options.
bool has_same_signature(const IndexSpecification& left, const IndexSpecification& right) {
  return left.fields == right.fields && left.is_unique == right.is_unique &&
         left.is_global == right.is_global && left.is_sparse == right.is_sparse &&
         has_equivalent_filter(left, right);
}

IndexSpecification make_plain_index(DocumentView key, std::string_view name) {
  const std::string specification =
      document::Builder().append_document("key", key).append_string("name", name).finish();
  return IndexSpecification::parse(DocumentView(specification)).value();
}

Result<IndexSpecification> parse_specification(DocumentView specification,
                                               bool ignores_unknown_options, bool is_stored) {
  RETURN_IF_ERROR(check_required_field(specification, "key", BsonType::document));
  RETURN_IF_ERROR(check_required_field(specification, "name", BsonType::string));
  IndexSpecification index;
  std::string key(specification.get("key").payload());
  if (text::has_text_field(DocumentView(key))) {
    ASSIGN_OR_RETURN(key, text::normalize_key_pattern(DocumentView(key)));
    ASSIGN_OR_RETURN(text::TextIndex text_index, text::TextIndex::parse(specification));
    index.text = std::make_shared<const text::TextIndex>(std::move(text_index));
  }
  ASSIGN_OR_RETURN(index.fields, parse_key_pattern(DocumentView(key)));
  index.name = is_id_index(index) ? "_id_" : specification.get("name").as_string();
  if (index.name.empty() || index.name.find('\0') != std::string::npos) {
    return refuse_index("an index name cannot be empty or contain a null byte");
  }
  if (index.name == "*" || (index.name == "_id_" && !is_id_index(index))) {
    return make_error(ErrorCode::bad_value, "The index name '{}' is reserved", index.name);
  }
  const ValueView version = specification.get("v");
  if (!version.is_missing() && !version.is_number())
    return make_error(ErrorCode::type_mismatch, "the index version v must be a number");
  if (!version.is_missing() && version.to_exact_int64() != 1 && version.to_exact_int64() != 2) {
    return refuse_index("the index version v={} is not 1 or 2", document::format_value(version));
  }
  document::Builder normalized;
  normalized.append_int32("v", 2).append_document("key", DocumentView(key));
  normalized.append_string("name", index.name);
  for (const Field& option : specification) {
    if (option.name == "key" || option.name == "name" || option.name == "v" || option.name == "ns")
      continue;
    if (option.name == "partialFilterExpression" && !is_stored)
      RETURN_IF_ERROR(check_partial_filter(option.value));
    ASSIGN_OR_RETURN(const bool is_known, parse_option(option, index, normalized));
    if (!is_known && !ignores_unknown_options) {
      return make_error(ErrorCode::invalid_index_specification_option,
                        "The field '{}' is not valid for an index specification", option.name);
    }
  }
  RETURN_IF_ERROR(check_option_combination(index, specification));
  if (std::ranges::count(index.fields, Derivation::spherical_cells, &IndexField::derivation) > 0)
    normalized.append_int32("2dsphereIndexVersion", 3);
  if (index.text) index.text->append_options(normalized);
  index.document = normalized.finish();
  return index;
}

}  // namespace

Result<IndexSpecification> IndexSpecification::parse(DocumentView specification,
                                                     bool ignores_unknown_options) {
  return parse_specification(specification, ignores_unknown_options, /*is_stored=*/false);
}

Result<IndexSpecification> IndexSpecification::load(DocumentView document) {
  return parse_specification(document, /*ignores_unknown_options=*/false, /*is_stored=*/true);
}

std::string IndexSpecification::replace_option(std::string_view option, ValueView value) const {
  document::Builder builder;
  for (const document::Field& field : DocumentView(document)) {
    if (field.name != option) builder.append_field(field);
  }
  return builder.append_value(option, value).finish();
}

bool IndexSpecification::requires_release_0_3() const {
  bool is_required = is_global || has_derived_field() || !get_collation().is_simple();
  for (const Field& option : DocumentView(document)) is_required |= is_grid_option(option.name);
  return is_required;
}

Status IndexSpecification::check_collation_version() const {
  return document::check_collation_version(DocumentView(document).get("collation").as_document());
}

Result<IndexSpecification> IndexSpecification::adopt_collation_version() const {
  if (check_collation_version().ok()) return *this;
  ASSIGN_OR_RETURN(
      const Collation collation,
      document::parse_new_collation(DocumentView(document).get("collation").as_document()));
  return replace_collation(DocumentView(collation.format_specification()));
}

Result<IndexSpecification> IndexSpecification::replace_collation(DocumentView collation) const {
  ASSIGN_OR_RETURN(const Collation parsed, Collation::parse(collation));
  const std::string current = parsed.format_specification();
  return parse(DocumentView(replace_option(
      "collation", parsed.is_simple() ? ValueView() : DocumentView(current).as_value())));
}

IndexSpecification make_id_index(DocumentView collation) {
  IndexSpecification index = make_shard_key_index(ShardKeyPattern());
  if (collation.empty()) return index;
  return IndexSpecification::parse(
             DocumentView(index.replace_option("collation", collation.as_value())))
      .value();
}

const IndexSpecification& get_id_order_index() {
  static const IndexSpecification index = make_plain_index(
      DocumentView(
          document::Builder().append_int32("_id", 1).append_int32("waybill_id_order", 1).finish()),
      "waybill_id_order");
  return index;
}

bool needs_id_order_index(const ShardKeyPattern& pattern) {
  return pattern.has_hashed_prefix() && !needs_index_entries(make_id_index(), pattern);
}

IndexSpecification make_shard_key_index(const ShardKeyPattern& pattern) {
  std::string name;
  for (const auto& [path, is_hashed] : pattern.get_fields()) {
    name += fmt::format("{}{}_{}", name.empty() ? "" : "_", path, is_hashed ? "hashed" : "1");
  }
  return make_plain_index(pattern.get_document(), name);
}

Result<bool> check_new_index(const IndexSpecification& index,
                             std::span<const IndexSpecification> existing, bool is_restore) {
  const auto namesake = std::ranges::find(existing, index.name, &IndexSpecification::name);
  if (namesake != existing.end()) {
    if (is_id_index(index) && index.fields != namesake->fields) {
      return make_error(ErrorCode::bad_value,
                        "The _id index must have the same collation as the collection");
    }
    if (!has_same_signature(index, *namesake)) {
      return make_error(ErrorCode::index_key_specs_conflict,
                        "An existing index has the same name as the requested index: {}",
                        index.name);
    }
    if (index.expire_after_seconds == namesake->expire_after_seconds &&
        (!index.text || *index.text == *namesake->text))
      return false;
  }
  for (const IndexSpecification& other : existing) {
    if (index.text && other.text) {
      return make_error(ErrorCode::index_options_conflict,
                        "a collection has at most one text index, which is {}", other.name);
    }
    if (!has_same_signature(index, other) || (is_restore && !has_equal_filter(index, other)))
      continue;
    return make_error(ErrorCode::index_options_conflict,
                      "An equivalent index already exists with a different name or options: {}",
                      other.name);
  }
  if (!is_restore && index.document.size() > max_index_specification_bytes) {
    return refuse_index("an index specification of {} bytes exceeds the limit of {}",
                        index.document.size(), max_index_specification_bytes);
  }
  if (!is_restore && !document::is_valid_utf8(index.name)) {
    return refuse_index("an index name must be valid UTF-8");
  }
  if (existing.size() < max_index_count) return true;
  return refuse_index("a collection has at most {} indexes", max_index_count);
}

Status check_index_for_sharding(const IndexSpecification& index, const ShardKeyPattern& pattern) {
  if (index.is_global) return {};
  const auto key_fields = pattern.get_fields();
  const auto mismatch = std::ranges::mismatch(key_fields, index.fields, {},
                                              &ShardKeyPattern::KeyField::path, &IndexField::path);
  if (index.is_unique && !index.get_collation().is_simple()) {
    return refuse_index(
        "the unique index {} cannot have a collation in a sharded collection, because strings that "
        "it treats as equal can be on different shards",
        index.name);
  }
  if (!index.is_unique || mismatch.in1 == key_fields.end()) return {};
  return refuse_index("cannot create unique index over {} with shard key pattern {}",
                      document::to_json(index.get_key_pattern()),
                      document::to_json(pattern.get_document()));
}

bool needs_index_entries(const IndexSpecification& index, const ShardKeyPattern& pattern) {
  const auto key_fields = pattern.get_fields();
  if (index.is_global) return false;
  if (!index.get_collation().is_simple()) return true;
  if (is_id_index(index)) return key_fields.front().path != "_id" || key_fields.size() > 1;
  if (index.is_unique || index.is_sparse || !index.partial_filter.empty() ||
      index.fields.size() > key_fields.size()) {
    return true;
  }
  return !std::ranges::equal(
      index.fields, key_fields.first(index.fields.size()),
      [](const IndexField& field, const ShardKeyPattern::KeyField& key_field) {
        return field == IndexField{key_field.path, Direction::ascending, key_field.is_hashed};
      });
}

Result<std::optional<std::size_t>> find_index(ValueView hint,
                                              std::span<const IndexSpecification> indexes) {
  const auto is_selected = [&](const IndexSpecification& index) {
    return hint.is_string() ? hint.as_string() == index.name
                            : document::are_values_equal(hint, index.get_key_pattern().as_value());
  };
  const auto match = std::ranges::find_if(indexes, is_selected);
  if (match == indexes.end()) return std::nullopt;
  const auto other = std::find_if(match + 1, indexes.end(), is_selected);
  if (other == indexes.end()) return static_cast<std::size_t>(match - indexes.begin());
  return make_error(
      ErrorCode{181},
      "the indexes '{}' and '{}' both have the key pattern {}; select one by its name", match->name,
      other->name, document::format_value(hint));
}

}  // namespace waybill::query
