#include "messages/collection_metadata.h"

#include <algorithm>

namespace waybill::messages {

CollectionReference make_reference(const routing::CollectionMetadata& metadata) {
  CollectionReference reference;
  reference.set_name(metadata.name());
  reference.set_incarnation(metadata.incarnation());
  reference.set_key_version(metadata.key_version());
  return reference;
}

Status refuse_view(const routing::CollectionMetadata& metadata) {
  constexpr ErrorCode command_not_supported_on_view{166};
  if (!metadata.is_view()) return {};
  return make_error(command_not_supported_on_view, "{} is a view, not a collection",
                    metadata.name());
}

Status check_origin(std::string_view name, const BackupOrigin& actual,
                    const BackupOrigin& expected) {
  if (actual.backup_time() == expected.backup_time() &&
      actual.incarnation() == expected.incarnation())
    return {};
  return make_error(ErrorCode::namespace_exists,
                    "the collection {} has been created since the restore began; stop the "
                    "application that uses it, and drop or rename it",
                    name);
}

Result<std::vector<query::IndexSpecification>> parse_indexes(
    const routing::CollectionMetadata& metadata) {
  const document::DocumentView collation(metadata.collation());
  RETURN_IF_ERROR(document::Collation::parse(collation));
  std::vector<query::IndexSpecification> indexes{query::make_id_index(collation)};
  for (const routing::IndexDefinition& definition : metadata.indexes()) {
    ASSIGN_OR_RETURN(auto index, query::IndexSpecification::load(
                                     document::DocumentView(definition.specification())));
    indexes.push_back(std::move(index));
  }
  return indexes;
}

bool enforces_unique_shard_key(const routing::CollectionMetadata& metadata) {
  if (!metadata.is_shard_key_unique()) return false;
  const auto pattern =
      document::ShardKeyPattern::parse(document::DocumentView(metadata.shard_key()));
  const auto indexes = parse_indexes(metadata);
  if (!pattern.ok() || !indexes.ok()) return false;
  if (*pattern == document::ShardKeyPattern()) return true;
  const std::vector<query::IndexField> fields = query::make_shard_key_index(*pattern).fields;
  return std::ranges::any_of(*indexes, [&](const query::IndexSpecification& index) {
    return index.is_unique && !index.is_sparse && index.partial_filter.empty() &&
           index.fields == fields;
  });
}

}  // namespace waybill::messages
