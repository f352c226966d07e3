#include "shard/global_index/global_index.h"

#include <algorithm>

#include "document/key_encoding.h"
#include "document/path.h"
#include "messages/global_index.h"
#include "query/path_values.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

void add_root_names(DocumentView filter, std::vector<std::string>& names) {
  for (const auto& [name, value] : filter) {
    if (!name.starts_with('$') || !value.is_array()) {
      names.emplace_back(document::split_path(name).head);
      continue;
    }
    for (const document::Field& clause : value.as_document())
      add_root_names(clause.value.as_document(), names);
  }
}

}  // namespace

Result<GlobalIndex> GlobalIndex::compile(const routing::CollectionMetadata& metadata,
                                         const routing::IndexDefinition& definition,
                                         const document::ShardKeyPattern& pattern) {
  ASSIGN_OR_RETURN(auto specification,
                   query::IndexSpecification::load(DocumentView(definition.specification())));
  specification.fields.front().direction = document::Direction::ascending;
  GlobalIndex index;
  for (const query::IndexField& field : specification.fields)
    index.root_names_.emplace_back(document::split_path(field.path).head);
  ASSIGN_OR_RETURN(index.index_,
                   Index::compile(definition.id(), std::move(specification), pattern));
  add_root_names(DocumentView(index.index_.get_specification().partial_filter), index.root_names_);
  index.entry_collection_name_ = messages::make_entry_collection_name(
      {IncarnationId{metadata.incarnation()}, definition.id()});
  return index;
}

bool GlobalIndex::may_differ(DocumentView left, DocumentView right) const {
  return std::ranges::any_of(root_names_, [&](const std::string& name) {
    const document::ValueView left_value = left.get(name);
    const document::ValueView right_value = right.get(name);
    return left_value.type() != right_value.type() || left_value.payload() != right_value.payload();
  });
}

Result<std::vector<std::string>> GlobalIndex::get_keys(DocumentView document) const {
  ASSIGN_OR_RETURN(std::vector<std::string> keys, index_.get_keys(document));
  if (!keys.empty() && keys.back().starts_with(multikey_marker_prefix)) {
    keys.pop_back();
    // The order of the entries must be that of a sort by these fields.
    for (const query::IndexField& field : std::span(index_.get_specification().fields).subspan(1)) {
      const std::array<std::string_view, 1> paths{field.path};
      ASSIGN_OR_RETURN(const query::PathValues values, query::extract_path_values(document, paths));
      if (!values.has_array) continue;
      return make_error(ErrorCode::bad_value,
                        "the global index {} accepts an array only in its first field, not in '{}'",
                        get_name(), field.path);
    }
  }
  if (keys.size() > max_keys_per_document) {
    return make_error(ErrorCode::bad_value,
                      "the document has {} keys in the global index {}; the limit is {}",
                      keys.size(), get_name(), max_keys_per_document);
  }
  std::vector<std::string> needed_keys;
  for (std::string& key : keys) {
    std::string_view later_fields = key;
    ASSIGN_OR_RETURN(const document::Value first, document::consume_key(later_fields));
    // No look-up reads them, and one shard would hold them all.
    if (first.view().is_nullish() && !is_unique()) continue;
    if (later_fields.size() > messages::max_later_field_bytes) {
      return make_error(ErrorCode::bad_value,
                        "the later fields of the global index {} take {} bytes; the limit is {}",
                        get_name(), later_fields.size(), messages::max_later_field_bytes);
    }
    needed_keys.push_back(std::move(key));
  }
  return needed_keys;
}

std::vector<std::string> GlobalIndex::get_stored_keys(const std::string* document) const {
  if (document == nullptr) return {};
  Result<std::vector<std::string>> keys = get_keys(DocumentView(*document));
  return keys.ok() ? *std::move(keys) : std::vector<std::string>();
}

std::string GlobalIndex::make_entry_key(std::string_view index_key,
                                        std::string_view document_key) const {
  std::string_view later_fields = index_key;
  CHECK(document::consume_key(later_fields).ok(), "index_key=0x{} is malformed", to_hex(index_key));
  index_key.remove_suffix(later_fields.size());
  std::string bytes = messages::hash_entry_part(index_key).append(later_fields);
  if (!is_unique()) bytes.append(messages::hash_entry_part(document_key));
  return messages::encode_entry_key(bytes);
}

}  // namespace waybill::shard
