#pragma once

#include <string_view>
#include <vector>

#include "messages/config.pb.h"
#include "query/index_specification.h"
#include "routing/routing.pb.h"

namespace waybill::messages {

// A collection's name is "<database>.<collection>".
inline std::string_view get_database_part(std::string_view name) {
  return name.substr(0, name.find('.'));
}

inline std::string_view get_collection_part(std::string_view name) {
  return name.substr(name.find('.') + 1);
}

// The most ranges that shardCollection creates.
inline constexpr std::uint32_t max_initial_range_count = 1'000'000;

CollectionReference make_reference(const routing::CollectionMetadata& metadata);

// Fails if the collection is a view, for a command that needs documents or indexes of its own.
Status refuse_view(const routing::CollectionMetadata& metadata);

// Fails unless the existing collection `name`, of origin `actual`, is the one that a restore of
// `expected` has created.
Status check_origin(std::string_view name, const BackupOrigin& actual,
                    const BackupOrigin& expected);

// Returns the index `_id_`, followed by the secondary indexes.
Result<std::vector<query::IndexSpecification>> parse_indexes(
    const routing::CollectionMetadata& metadata);

// True if is_shard_key_unique is set and a unique index on the shard key covers every document. An
// earlier release also accepted a partial or sparse index, under which keys can repeat.
bool enforces_unique_shard_key(const routing::CollectionMetadata& metadata);

}  // namespace waybill::messages
