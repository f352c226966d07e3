#include "messages/collection_metadata.h"

namespace waybill::messages {

CollectionReference make_reference(const routing::CollectionMetadata& metadata) {
  CollectionReference reference;
  reference.set_name(metadata.name());
  reference.set_incarnation(metadata.incarnation());
  reference.set_key_version(metadata.key_version());
  return reference;
}

Result<std::vector<query::IndexSpecification>> parse_indexes(
    const routing::CollectionMetadata& metadata) {
  std::vector<query::IndexSpecification> indexes{query::make_id_index()};
  for (const routing::IndexDefinition& definition : metadata.indexes()) {
    ASSIGN_OR_RETURN(auto index, query::IndexSpecification::parse(
                                     document::DocumentView(definition.specification())));
    indexes.push_back(std::move(index));
  }
  return indexes;
}

}  // namespace waybill::messages
