#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "shard/state/log_entry.h"
#include "shard/write/change_plan.h"
#include "storage/store/memtable.h"

namespace waybill::shard {

// One transaction's uncommitted writes on one shard. It holds the locks of their keys, so the
// applied state has each old_document until the commit.
class WriteSet {
 public:
  // The net change of one document, which is also its change event unless the transaction has
  // written it again. Each write then has an `event`, and the later ones nothing else.
  struct Write {
    // The result points into this object.
    DocumentChange get_change(const Schema& schema) const;

    std::string storage_key;
    // A null value is an absent document.
    storage::Value old_document;
    storage::Value new_document;
    bool is_replacement = false;
    query::UpdateOffsets offsets;
    // See messages::Change.statement_number.
    std::uint32_t statement_number = 0;
    // A result of encode_event_record.
    storage::Value event;
    bool is_event_only = false;
  };

  // Returns the writes of an encoded WriteSetRecord, without their old documents.
  static Result<std::vector<Write>> decode(std::string_view bytes);
  // Returns a WriteSetRecord.
  static std::string encode(std::span<const Write> writes);

  bool empty() const { return writes_.empty(); }
  // In the order of their execution.
  const std::vector<Write>& get_writes() const { return writes_; }
  std::size_t get_document_count() const { return write_indexes_.size(); }
  // Returns the net change of a document, or null.
  const Write* find_write(std::string_view storage_key) const;
  // The documents and index entries that differ from the applied state.
  const storage::Memtable& get_changes() const { return changes_; }
  // Of the new documents, of all keys and of the events.
  std::size_t get_byte_count() const { return byte_count_; }
  std::size_t get_event_bytes() const { return event_bytes_; }
  // Also of the larger old documents, and of those that pinned versions retain.
  std::size_t get_memory_bytes() const { return byte_count_ + old_bytes_ + retained_bytes_; }
  // Rises with every write.
  std::uint64_t get_version() const { return version_; }
  // Returns get_changes() of a pinned version, or null.
  const storage::Memtable* find_pinned_changes(std::uint64_t version) const;
  // `changes` are those of `version`.
  void pin_version(std::uint64_t version, storage::Memtable changes) {
    pins_.try_emplace(version, std::move(changes));
  }
  // Unpins all others.
  void retain_versions(std::span<const std::uint64_t> versions);
  // Returns nullopt unless the document has been written.
  std::optional<storage::Value> find_document(std::string_view storage_key) const;

  // `write.old_document` is the transaction's last version, and `index_entries` are their changes.
  // `first_event`, if not null, is that of the document's first write, for its second.
  void add_write(Write write, storage::Value first_event, std::span<const Mutation> index_entries);

 private:
  std::vector<Write> writes_;
  std::map<std::string, std::size_t, std::less<>> write_indexes_;
  storage::Memtable changes_;
  std::size_t byte_count_ = 0;
  std::size_t event_bytes_ = 0;
  std::size_t old_bytes_ = 0;
  std::size_t retained_bytes_ = 0;
  std::uint64_t version_ = 0;
  std::map<std::uint64_t, storage::Memtable> pins_;
};

inline std::size_t get_document_bytes(const storage::Value& document) {
  return document ? document->size() : 0;
}

}  // namespace waybill::shard
