#include "shard/index/index.h"

#include <algorithm>

#include "document/builder.h"
#include "document/json.h"
#include "query/match/match_node.h"
#include "query/path_values.h"

namespace waybill::shard {

using document::DocumentView;
using document::ValueView;

struct Index::Program {
  query::IndexSpecification specification;
  document::ShardKeyPattern pattern;
  // These point into `specification`.
  std::vector<std::string_view> paths;
  query::MatchNode partial_filter;
};

namespace {

// MongoDB's codes.
constexpr ErrorCode index_key_too_large{17280};
constexpr ErrorCode array_in_hashed_index{16766};

Result<std::string> encode_row(const query::IndexSpecification& index,
                               std::span<const ValueView> row) {
  std::string key;
  for (std::size_t position = 0; position < row.size(); ++position) {
    const ValueView value = row[position];
    if (index.fields[position].is_hashed) {
      const std::int64_t hash =
          document::hash_value(value.is_nullish() ? document::null_value : value);
      document::append_key(key, document::Value::make_int64(hash));
    } else {
      document::append_key(key, value.is_missing() ? document::null_value : value,
                           index.fields[position].direction);
    }
  }
  if (key.size() <= document::max_key_bytes) return key;
  return make_error(index_key_too_large, "a key of index {} takes {} bytes; the limit is {}",
                    index.name, key.size(), document::max_key_bytes);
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

}  // namespace

Result<Index> Index::compile(std::uint64_t id, query::IndexSpecification specification,
                             const document::ShardKeyPattern& pattern) {
  auto program = std::make_shared<Program>(Program{std::move(specification), pattern});
  for (const query::IndexField& field : program->specification.fields) {
    program->paths.push_back(field.path);
  }
  ASSIGN_OR_RETURN(program->partial_filter,
                   query::parse_filter(DocumentView(program->specification.partial_filter)));
  Index index;
  index.id_ = id;
  index.is_unique_ = program->specification.is_unique || program->specification.name == "_id_";
  index.program_ = std::move(program);
  return index;
}

const query::IndexSpecification& Index::get_specification() const {
  return program_->specification;
}

const query::MatchNode& Index::get_partial_filter() const { return program_->partial_filter; }

Result<std::vector<std::string>> Index::get_keys(DocumentView document) const {
  const query::IndexSpecification& specification = program_->specification;
  std::vector<std::string> keys;
  ASSIGN_OR_RETURN(const bool is_included,
                   query::MatchEvaluator().match_document(program_->partial_filter, document));
  if (!is_included) return keys;
  ASSIGN_OR_RETURN(const query::PathValues values,
                   query::extract_path_values(document, program_->paths));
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

std::size_t Index::estimate_key_count(DocumentView document) const {
  const Result<query::PathValues> values = query::extract_path_values(document, program_->paths);
  return values.ok() ? values->cells.size() / program_->paths.size() : 0;
}

Error Index::describe_duplicate(std::string_view collection_name, std::string_view index_key,
                                DocumentView document) const {
  const query::IndexSpecification& specification = program_->specification;
  document::Builder details;
  details.append_document("keyPattern", specification.get_key_pattern()).begin_document("keyValue");
  std::string description;
  const Result<query::PathValues> values = query::extract_path_values(document, program_->paths);
  const std::span<const ValueView> row = values.ok()
                                             ? find_row(specification, values->cells, index_key)
                                             : std::span<const ValueView>();
  for (std::size_t position = 0; position < row.size(); ++position) {
    const std::string& path = specification.fields[position].path;
    const ValueView value = row[position].is_missing() ? document::null_value : row[position];
    details.append_value(path, value);
    description +=
        fmt::format("{}{}: {}", position == 0 ? "" : ", ", path, document::format_value(value));
  }
  Error error = make_error(ErrorCode::duplicate_key,
                           "E11000 duplicate key error collection: {} index: {} dup key: {{ {} }}",
                           collection_name, specification.name, description);
  error.detail = details.end_nested().finish();
  return error;
}

}  // namespace waybill::shard
