#include "backup/expiry_guard.h"

#include "document/builder.h"
#include "document/json.h"
#include "messages/collection_metadata.h"
#include "shard/ownership/schema.h"

namespace waybill::backup {

using document::DocumentView;

Result<ExpiryGuard> ExpiryGuard::create(const routing::CollectionMetadata& metadata,
                                        HybridTime now) {
  ASSIGN_OR_RETURN(const auto schema, shard::Schema::compile(metadata));
  ExpiryGuard guard;
  for (const auto& [filter, collation] :
       schema->indexes.get_expiry_filters(to_milliseconds(get_seconds(now) * 1s))) {
    ASSIGN_OR_RETURN(guard.matchers_.emplace_back(),
                     query::Matcher::compile(DocumentView(filter), {.collation = collation}));
  }
  return guard;
}

Status ExpiryGuard::count_expired(std::span<const std::string> documents) {
  for (const std::string& document : documents) {
    for (const query::Matcher& matcher : matchers_) {
      ASSIGN_OR_RETURN(const bool is_expired, matcher.matches(DocumentView(document)));
      if (!is_expired) continue;
      ++expired_count_;
      break;
    }
  }
  return {};
}

Result<std::vector<std::string>> remove_expiry(routing::CollectionMetadata& metadata) {
  std::vector<std::string> commands;
  for (routing::IndexDefinition& definition : *metadata.mutable_indexes()) {
    ASSIGN_OR_RETURN(const auto index,
                     query::IndexSpecification::parse(DocumentView(definition.specification())));
    if (!index.expire_after_seconds) continue;
    definition.set_specification(index.replace_option("expireAfterSeconds", {}));
    const std::string command =
        document::Builder()
            .append_string("collMod", messages::get_collection_part(metadata.name()))
            .begin_document("index")
            .append_string("name", index.name)
            .append_integer("expireAfterSeconds", *index.expire_after_seconds)
            .end_nested()
            .finish();
    commands.push_back(document::to_json(DocumentView(command)));
  }
  return commands;
}

}  // namespace waybill::backup
