#include "shard/ownership/schema.h"

#include "query/validation/collection_options.h"

namespace waybill::shard {

Result<std::shared_ptr<const Schema>> Schema::compile(const routing::CollectionMetadata& metadata) {
  auto schema = std::make_shared<Schema>();
  schema->incarnation = IncarnationId{metadata.incarnation()};
  schema->name = metadata.name();
  schema->key_version = metadata.key_version();
  ASSIGN_OR_RETURN(schema->pattern,
                   document::ShardKeyPattern::parse(document::DocumentView(metadata.shard_key())));
  ASSIGN_OR_RETURN(schema->indexes, IndexSet::compile(metadata));
  ASSIGN_OR_RETURN(const auto collation,
                   document::Collation::parse(document::DocumentView(metadata.collation())));
  for (const routing::IndexDefinition& definition : metadata.indexes()) {
    if (definition.backfill_number() == 0) continue;
    ASSIGN_OR_RETURN(schema->global_indexes.emplace_back(),
                     GlobalIndex::compile(metadata, definition, schema->pattern));
    schema->global_index_version = metadata.index_version();
  }
  schema->validator = query::Validator::load(document::DocumentView(metadata.options()), collation);
  const std::string layout(1, schema->pattern == document::ShardKeyPattern() ? '\0' : '\1');
  schema->document_prefix = make_key(document_tag, schema->incarnation, layout);
  schema->indexes_prefix = make_key(index_tag, schema->incarnation, layout);
  return schema;
}

const GlobalIndex* Schema::find_global_index(std::uint64_t id) const {
  const auto found = std::ranges::find(global_indexes, id, &GlobalIndex::get_id);
  return found == global_indexes.end() ? nullptr : &*found;
}

void Schema::append_index_prefix(std::string& key, std::uint64_t index_id) const {
  append_big_endian(key.append(indexes_prefix), index_id);
}

std::string Schema::make_index_prefix(std::uint64_t index_id) const {
  std::string prefix;
  append_index_prefix(prefix, index_id);
  return prefix;
}

}  // namespace waybill::shard
