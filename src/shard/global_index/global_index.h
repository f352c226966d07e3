#pragma once

#include <string>
#include <vector>

#include "routing/routing.pb.h"
#include "shard/index/index.h"

namespace waybill::shard {

// A global index as pure functions of documents. Any thread may use it.
class GlobalIndex {
 public:
  static constexpr std::size_t max_keys_per_document = 1000;

  static Result<GlobalIndex> compile(const routing::CollectionMetadata& metadata,
                                     const routing::IndexDefinition& definition,
                                     const document::ShardKeyPattern& pattern);

  std::uint64_t get_id() const { return index_.get_id(); }
  const std::string& get_name() const { return index_.get_specification().name; }
  bool is_unique() const { return index_.get_specification().is_unique; }
  const std::string& get_entry_collection_name() const { return entry_collection_name_; }
  // Its keys begin with the ascending encoding of the first field.
  const Index& get_local_form() const { return index_; }

  // False only if both documents have the same keys.
  bool may_differ(document::DocumentView left, document::DocumentView right) const;
  // Returns the index keys that need an entry, sorted. Fails if the index cannot hold `document`.
  Result<std::vector<std::string>> get_keys(document::DocumentView document) const;
  // The same for a stored document, or none for one that is absent or that the index cannot hold.
  std::vector<std::string> get_stored_keys(const std::string* document) const;
  std::string make_entry_key(std::string_view index_key, std::string_view document_key) const;

 private:
  Index index_;
  std::string entry_collection_name_;
  // The top-level fields that the keys and the partial filter read.
  std::vector<std::string> root_names_;
};

// An index key that a write adds to its document, or removes from it.
struct GlobalKeyChange {
  const GlobalIndex* index = nullptr;
  std::string index_key;
  bool is_addition = false;
};

}  // namespace waybill::shard
