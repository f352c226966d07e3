#include "shard/index/index.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "document/builder.h"
#include "document/json.h"
#include "document/text.h"
#include "query/match/match_node.h"
#include "query/path_values.h"
#include "query/work_budget.h"
#include "shard/index/array_comparison.h"
#include "shard/index/derived_keys.h"

namespace waybill::shard {

using document::DocumentView;
using document::ValueView;

struct Index::Program {
  query::IndexSpecification specification;
  document::ShardKeyPattern pattern;
  // These point into `specification`. The derived fields have no path.
  std::vector<std::string_view> paths;
  // Compiled at its first use, because the loop compiles all of a collection's indexes at once.
  mutable Result<query::MatchNode> partial_filter = query::MatchNode();
  mutable std::once_flag filter_compilation_flag;
  mutable std::atomic<bool> is_filter_compiled = false;
  bool has_incompatible_keys = false;
  mutable std::atomic<std::uint64_t> use_count = 0;
};

namespace {

// MongoDB's codes.
constexpr ErrorCode index_key_too_large{17280};
constexpr ErrorCode array_in_hashed_index{16766};

Result<std::string> encode_row(const query::IndexSpecification& index,
                               std::span<const ValueView> row) {
  std::string key;
  for (std::size_t position = 0; position < row.size() && key.size() <= document::max_key_bytes;
       ++position) {
    const ValueView value = row[position];
    if (index.fields[position].is_hashed) {
      const std::int64_t hash = document::hash_value(
          value.is_nullish() ? document::null_value : value, index.get_collation());
      document::append_key(key, document::Value::make_int64(hash));
    } else {
      document::append_key(key, value.is_missing() ? document::null_value : value,
                           index.fields[position].direction, index.get_collation());
    }
  }
  if (key.size() <= document::max_key_bytes) return key;
  return make_error(index_key_too_large, "a key of index {} takes {} bytes; the limit is {}",
                    index.name, key.size(), document::max_key_bytes);
}

Error make_incompatible_keys_error(const query::IndexSpecification& index) {
  return make_error(document::incompatible_collation_version,
                    "the index {} cannot be updated: {}; {}", index.name,
                    index.check_collation_version().error().message,
                    index.name == "_id_" ? "restore the collection from a backup"
                                         : "drop the index and create it again");
}

// Returns the values that have the key `index_key`. The key itself does not hold their types.
std::span<const ValueView> find_row(const query::IndexSpecification& index,
                                    std::span<const ValueView> rows, std::string_view index_key) {
  for (; !rows.empty(); rows = rows.subspan(index.fields.size())) {
    const Result<std::string> key = encode_row(index, rows.first(index.fields.size()));
    if (key.ok() && *key == index_key) return rows.first(index.fields.size());
  }
  return {};
}

// Turns the rows of the ordinary fields into every combination of them with the derived values,
// which `storage` receives.
Status insert_derived_values(const query::IndexSpecification& index, DocumentView document,
                             std::vector<std::vector<document::Value>>& storage,
                             query::PathValues& rows) {
  constexpr std::size_t max_cell_count = mebibyte;
  for (const query::IndexField& field : index.fields) {
    if (!field.is_derived()) continue;
    ASSIGN_OR_RETURN(storage.emplace_back(), derive_values(index, field, document));
  }
  std::size_t width = index.fields.size() - storage.size();
  std::size_t row_count = width == 0 ? 1 : rows.cells.size() / width;
  if (std::ranges::all_of(storage, &std::vector<document::Value>::empty)) row_count = 0;
  auto values = storage.begin();
  for (std::size_t position = 0; position < index.fields.size(); ++position) {
    if (!index.fields[position].is_derived()) continue;
    if (values->empty()) values->emplace_back();
    if (row_count * values->size() * (width + 1) > max_cell_count)
      return make_error(ErrorCode::exceeded_memory_limit, "the keys of index {} exceed {} values",
                        index.name, max_cell_count);
    const auto old_cells = std::exchange(rows.cells, {});
    for (std::size_t row = 0; row < row_count; ++row) {
      const auto* const first = old_cells.begin() + row * width;
      for (const document::Value& value : *values) {
        rows.cells.insert(rows.cells.end(), first, first + position);
        rows.cells.push_back(value);
        rows.cells.insert(rows.cells.end(), first + position, first + width);
      }
    }
    row_count *= (values++)->size();
    ++width;
  }
  rows.has_array |= row_count > 1;
  return {};
}

// The keys of one document, as the rows of an array combined with the values outside it.
class ArrayKeys {
 public:
  ArrayKeys(const query::IndexSpecification& index, query::ArrayPaths paths)
      : index_(index), paths_(std::move(paths)) {
    for (std::size_t position = 0; position < paths_.cells.size(); ++position) {
      if (is_expanded(position)) continue;
      const ValueView value = paths_.cells[position];
      document::append_key(constant_key_, value.is_missing() ? document::null_value : value);
    }
  }

  const query::ArrayPaths& get_paths() const { return paths_; }
  // The encoded values outside the array.
  const std::string& get_constant_key() const { return constant_key_; }
  bool omits_missing_rows() const {
    return index_.is_sparse && std::ranges::all_of(paths_.cells, &ValueView::is_missing);
  }

  // True if Index::get_keys accepts these rows.
  bool is_within_limits(const ArrayComparison::Version& rows) const {
    return rows.max_row_bytes + constant_key_.size() <= document::max_key_bytes &&
           rows.byte_count + rows.row_count * constant_key_.size() <= document::max_document_bytes;
  }

  // Requires rows that are within the limits.
  void append_keys(std::span<const ValueView> cells, std::vector<std::string>& keys) const {
    auto row = paths_.cells;
    for (auto cell = cells.begin(); cell != cells.end();) {
      for (std::size_t position = 0; position < row.size(); ++position) {
        if (is_expanded(position)) row[position] = *cell++;
      }
      keys.push_back(encode_row(index_, row).value());
    }
  }

 private:
  bool is_expanded(std::size_t position) const { return (paths_.array_mask >> position & 1) != 0; }

  const query::IndexSpecification& index_;
  query::ArrayPaths paths_;
  std::string constant_key_;
};

// Returns nullopt unless the index takes the keys of `document` from the elements of an array.
std::optional<ArrayKeys> find_array_keys(const Index& index,
                                         std::span<const std::string_view> paths,
                                         DocumentView document) {
  Result<query::ArrayPaths> found = query::find_array_paths(document, paths);
  if (!found.ok() || found->array.as_document().empty()) return std::nullopt;
  const Result<bool> is_included = index.matches_partial_filter(document);
  if (!is_included.ok() || !*is_included) return std::nullopt;
  return ArrayKeys(index.get_specification(), *std::move(found));
}

// Returns null unless the keys of both documents follow from the comparison.
const ArrayComparison* compare_rows(const ArrayKeys& old_keys, const ArrayKeys& new_keys,
                                    ArrayComparisonCache& cache) {
  const query::ArrayPaths& old_paths = old_keys.get_paths();
  const query::ArrayPaths& new_paths = new_keys.get_paths();
  if (old_paths.array_mask != new_paths.array_mask || old_paths.suffixes != new_paths.suffixes ||
      old_keys.omits_missing_rows() != new_keys.omits_missing_rows()) {
    return nullptr;
  }
  const ArrayComparison* rows = cache.compare_arrays(
      {old_paths.array, new_paths.array, new_paths.suffixes, new_keys.omits_missing_rows()});
  // The multikey marker comes with the first key and goes with the last.
  const bool is_usable = rows != nullptr && old_keys.is_within_limits(rows->old_version) &&
                         new_keys.is_within_limits(rows->new_version) &&
                         (rows->old_version.row_count == 0) == (rows->new_version.row_count == 0);
  return is_usable ? rows : nullptr;
}

}  // namespace

Result<Index> Index::compile(std::uint64_t id, query::IndexSpecification specification,
                             const document::ShardKeyPattern& pattern) {
  auto program = std::make_shared<Program>(std::move(specification), pattern);
  for (const query::IndexField& field : program->specification.fields) {
    if (!field.is_derived()) program->paths.push_back(field.path);
  }
  program->is_filter_compiled = program->specification.partial_filter.empty();
  program->has_incompatible_keys = !program->specification.check_collation_version().ok();
  Index index;
  index.id_ = id;
  index.is_unique_ = program->specification.is_unique ||
                     (program->specification.name == "_id_" && program->paths.size() == 1);
  index.program_ = std::move(program);
  return index;
}

const query::IndexSpecification& Index::get_specification() const {
  return program_->specification;
}

Result<const query::MatchNode*> Index::get_partial_filter() const {
  constexpr std::size_t steps_per_byte = 4;
  const Program& program = *program_;
  if (!program.is_filter_compiled) {
    const DocumentView filter(program.specification.partial_filter);
    const Error deferral{ErrorCode::operation_failed, "the partial filter has not been compiled"};
    if (!query::WorkBudget::charge_attempt(steps_per_byte * filter.bytes().size())) return deferral;
    std::call_once(program.filter_compilation_flag, [&] {
      const query::WorkBudget::Exemption exemption;
      program.partial_filter =
          query::parse_filter(filter, {.collation = program.specification.get_collation()});
      program.is_filter_compiled = true;
    });
  }
  if (!program.partial_filter.ok()) return program.partial_filter.error();
  return &*program.partial_filter;
}

Result<bool> Index::matches_partial_filter(DocumentView document) const {
  ASSIGN_OR_RETURN(const query::MatchNode* const filter, get_partial_filter());
  return query::MatchEvaluator().match_document(*filter, document);
}

bool Index::has_incompatible_keys() const { return program_->has_incompatible_keys; }

std::uint64_t Index::get_use_count() const { return program_->use_count; }

void Index::add_uses(std::uint64_t count) const { program_->use_count += count; }

Result<std::vector<std::string>> Index::get_keys(DocumentView document) const {
  const query::IndexSpecification& specification = program_->specification;
  if (has_incompatible_keys()) return make_incompatible_keys_error(specification);
  std::vector<std::string> keys;
  ASSIGN_OR_RETURN(const bool is_included, matches_partial_filter(document));
  if (!is_included) return keys;
  ASSIGN_OR_RETURN(query::PathValues values, query::extract_path_values(document, program_->paths));
  std::vector<std::vector<document::Value>> derived_values;
  if (program_->paths.size() < specification.fields.size())
    RETURN_IF_ERROR(insert_derived_values(specification, document, derived_values, values));
  if (values.has_array &&
      std::ranges::any_of(specification.fields, &query::IndexField::is_hashed)) {
    return make_error(array_in_hashed_index, "hashed indexes do not support array values");
  }
  std::size_t key_bytes = 0;
  const std::size_t field_count = specification.fields.size();
  for (std::span<const ValueView> rows(values.cells); !rows.empty();
       rows = rows.subspan(field_count)) {
    const std::span<const ValueView> row = rows.first(field_count);
    if (specification.is_sparse && std::ranges::all_of(row, &ValueView::is_missing)) continue;
    if (!specification.get_collation().is_simple()) {
      for (const ValueView value : row)
        RETURN_IF_ERROR(charge_key_derivation(value.payload().size()));
    }
    ASSIGN_OR_RETURN(keys.emplace_back(), encode_row(specification, row));
    key_bytes += keys.back().size();
    if (key_bytes > document::max_document_bytes) {
      return make_error(ErrorCode::exceeded_memory_limit, "the keys of index {} exceed {} bytes",
                        specification.name, document::max_document_bytes);
    }
  }
  if (!values.has_array || keys.empty()) return keys;
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  ASSIGN_OR_RETURN(const std::string document_key,
                   program_->pattern.extract_document_key(document));
  keys.emplace_back(multikey_marker_prefix).append(document_key);
  return keys;
}

Result<bool> Index::contains_document(DocumentView document) const {
  ASSIGN_OR_RETURN(const bool is_included, matches_partial_filter(document));
  if (is_included && program_->specification.has_derived_field()) {
    ASSIGN_OR_RETURN(const std::vector<std::string> keys, get_keys(document));
    return !keys.empty();
  }
  if (!is_included || !program_->specification.is_sparse) return is_included;
  ASSIGN_OR_RETURN(const query::PathValues values,
                   query::extract_path_values(document, program_->paths));
  return !std::ranges::all_of(values.cells, &ValueView::is_missing);
}

std::optional<KeyDifference> Index::compare_array_keys(DocumentView old_document,
                                                       DocumentView new_document,
                                                       ArrayComparisonCache& cache) const {
  if (!std::ranges::all_of(program_->specification.fields, &query::IndexField::has_values) ||
      !program_->specification.get_collation().is_simple()) {
    return std::nullopt;
  }
  const std::optional<ArrayKeys> old_keys = find_array_keys(*this, program_->paths, old_document);
  if (!old_keys) return std::nullopt;
  const std::optional<ArrayKeys> new_keys = find_array_keys(*this, program_->paths, new_document);
  const ArrayComparison* rows = new_keys ? compare_rows(*old_keys, *new_keys, cache) : nullptr;
  if (rows == nullptr) return std::nullopt;
  const Result<std::string> old_key = program_->pattern.extract_document_key(old_document);
  const Result<std::string> new_key = program_->pattern.extract_document_key(new_document);
  if (!old_key.ok() || !new_key.ok() || *old_key != *new_key) return std::nullopt;

  KeyDifference difference;
  old_keys->append_keys(rows->old_version.own_cells, difference.removed_keys);
  new_keys->append_keys(rows->new_version.own_cells, difference.added_keys);
  if (old_keys->get_constant_key() != new_keys->get_constant_key()) {
    old_keys->append_keys(rows->common_cells, difference.removed_keys);
    new_keys->append_keys(rows->common_cells, difference.added_keys);
  }
  std::ranges::sort(difference.removed_keys);
  std::ranges::sort(difference.added_keys);
  const ArrayComparison::Version& version = rows->new_version;
  if (version.row_count == 0) return difference;
  difference.new_key_count = version.distinct_count + 1;
  difference.new_key_bytes = version.distinct_bytes +
                             version.distinct_count * new_keys->get_constant_key().size() +
                             multikey_marker_prefix.size() + new_key->size();
  return difference;
}

std::size_t Index::estimate_key_count(DocumentView document) const {
  // The time to derive values depends on their size.
  constexpr std::size_t bytes_per_derived_key = 64;
  if (program_->specification.has_derived_field())
    return document.bytes().size() / bytes_per_derived_key;
  const Result<query::PathValues> values = query::extract_path_values(document, program_->paths);
  return values.ok() ? values->cells.size() / program_->paths.size() : 0;
}

Error Index::describe_duplicate(std::string_view collection_name, std::string_view index_key,
                                DocumentView document) const {
  const query::IndexSpecification& specification = program_->specification;
  const Result<query::PathValues> values = query::extract_path_values(document, program_->paths);
  const std::span<const ValueView> row = values.ok()
                                             ? find_row(specification, values->cells, index_key)
                                             : std::span<const ValueView>();
  return make_duplicate_key_error(collection_name, specification, row);
}

Error make_duplicate_key_error(std::string_view collection_name,
                               const query::IndexSpecification& index,
                               std::span<const ValueView> values) {
  document::Builder details;
  details.append_document("keyPattern", index.get_key_pattern()).begin_document("keyValue");
  std::string description;
  std::vector<bool> are_encoded;
  for (std::size_t position = 0; position < values.size(); ++position) {
    const std::string& path = index.fields[position].path;
    const ValueView value = values[position].is_missing() ? document::null_value : values[position];
    description += fmt::format("{}{}: ", position == 0 ? "" : ", ", path);
    are_encoded.push_back(!document::has_valid_text(value));
    if (are_encoded.back()) {
      const std::string text = to_hex(value.is_string() ? value.as_string() : value.payload());
      details.append_string(path, text);
      description += document::format_value(document::Value::make_string("0x" + text));
    } else {
      details.append_value(path, value);
      description += document::format_value(value);
    }
  }
  details.end_nested();
  if (std::ranges::count(are_encoded, true) > 0) {
    details.begin_array("hexEncoded");
    for (const bool is_encoded : are_encoded) details.append_boolean("", is_encoded);
    details.end_nested();
  }
  Error error = make_error(ErrorCode::duplicate_key,
                           "E11000 duplicate key error collection: {} index: {} dup key: {{ {} }}",
                           collection_name, index.name, description);
  error.detail = details.finish();
  return error;
}

}  // namespace waybill::shard
