#include "backup/required_version.h"

#include "query/index_specification.h"

namespace waybill::backup {
namespace {

std::optional<std::string> find_feature(const CollectionBackup& backup) {
  const routing::CollectionMetadata& metadata = backup.metadata();
  if (metadata.is_view()) return "the view definition";
  if (!metadata.options().empty()) return "the validator";
  if (!metadata.collation().empty()) return "the collation";
  if (!backup.zone_ranges().empty()) return "the zone ranges";
  for (const routing::IndexDefinition& definition : metadata.indexes()) {
    const auto index =
        query::IndexSpecification::parse(document::DocumentView(definition.specification()));
    if (!index.ok() || index->requires_release_0_3()) return "the index " + definition.name();
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_release_0_3_feature(const Manifest& manifest) {
  for (const CollectionBackup& backup : manifest.collections()) {
    if (const std::optional<std::string> feature = find_feature(backup))
      return fmt::format("{} of {}", *feature, backup.metadata().name());
  }
  return std::nullopt;
}

}  // namespace waybill::backup
