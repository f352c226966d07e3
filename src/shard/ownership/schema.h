#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "document/shard_key_pattern.h"
#include "routing/routing.pb.h"
#include "shard/global_index/global_index.h"
#include "shard/index/index_set.h"
#include "shard/state/storage_keys.h"

namespace waybill::query {
class Validator;
}  // namespace waybill::query

namespace waybill::shard {

// A collection's compiled metadata, and where its documents and index entries are stored.
// Immutable, so scans on background threads share it.
struct Schema {
  static Result<std::shared_ptr<const Schema>> compile(const routing::CollectionMetadata& metadata);

  std::string make_document_key(std::string_view key) const {
    return concatenate_key(document_prefix, key);
  }
  // The same, for a key that is only looked up.
  storage::InlineKey make_lookup_key(std::string_view key) const {
    return storage::InlineKey(document_prefix, key);
  }
  // Returns the part of a document's storage key that ends with its shard key.
  std::string_view get_shard_key_prefix(std::string_view storage_key) const {
    const std::string_view shard_key =
        pattern.get_shard_key(storage_key.substr(document_prefix.size()));
    return storage_key.substr(0, document_prefix.size() + shard_key.size());
  }
  void append_index_prefix(std::string& key, std::uint64_t index_id) const;
  std::string make_index_prefix(std::uint64_t index_id) const;

  // Returns null if there is none.
  const GlobalIndex* find_global_index(std::uint64_t id) const;

  IncarnationId incarnation{};
  std::string name;
  std::uint64_t key_version = 0;
  document::ShardKeyPattern pattern;
  IndexSet indexes;
  std::vector<GlobalIndex> global_indexes;
  // See messages::ScanReply.
  std::uint64_t global_index_version = 0;
  // Null if every document is valid.
  std::shared_ptr<const query::Validator> validator;
  std::string document_prefix;
  // Common to the entries of all indexes.
  std::string indexes_prefix;
};

}  // namespace waybill::shard
