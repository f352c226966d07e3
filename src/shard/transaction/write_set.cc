#include "shard/transaction/write_set.h"

#include "shard/conversions.h"
#include "shard/transaction/transaction_records.pb.h"

namespace waybill::shard {

DocumentChange WriteSet::Write::get_change(const Schema& schema) const {
  return {.key = std::string_view(storage_key).substr(schema.document_prefix.size()),
          .old_document = old_document,
          .new_document = new_document,
          .is_replacement = is_replacement,
          .offsets = &offsets};
}

Result<std::vector<WriteSet::Write>> WriteSet::decode(std::string_view bytes) {
  ASSIGN_OR_RETURN(WriteSetRecord record, parse_record<WriteSetRecord>(bytes));
  std::vector<Write> writes;
  writes.reserve(record.writes_size());
  for (WriteSetRecord::Write& write : *record.mutable_writes()) {
    writes.push_back(
        {.storage_key = std::move(*write.mutable_storage_key()),
         .is_replacement = write.is_replacement(),
         .offsets = {{write.assigned_offsets().begin(), write.assigned_offsets().end()},
                     {write.rewritten_offsets().begin(), write.rewritten_offsets().end()},
                     {write.modified_offsets().begin(), write.modified_offsets().end()}},
         .statement_number = write.statement_number(),
         .is_event_only = write.is_event_only()});
    if (!write.event().empty())
      writes.back().event = storage::make_value(std::move(*write.mutable_event()));
    if (!write.document().empty())
      writes.back().new_document = storage::make_value(std::move(*write.mutable_document()));
  }
  return writes;
}

std::string WriteSet::encode(std::span<const Write> writes) {
  WriteSetRecord record;
  for (const Write& write : writes) {
    WriteSetRecord::Write& encoded = *record.add_writes();
    encoded.set_storage_key(write.storage_key);
    if (write.new_document) encoded.set_document(*write.new_document);
    encoded.set_is_replacement(write.is_replacement);
    const query::UpdateOffsets& offsets = write.offsets;
    encoded.mutable_assigned_offsets()->Add(offsets.assigned.begin(), offsets.assigned.end());
    encoded.mutable_rewritten_offsets()->Add(offsets.rewritten.begin(), offsets.rewritten.end());
    encoded.mutable_modified_offsets()->Add(offsets.modified.begin(), offsets.modified.end());
    encoded.set_statement_number(write.statement_number);
    if (write.event) encoded.set_event(*write.event);
    encoded.set_is_event_only(write.is_event_only);
  }
  return record.SerializeAsString();
}

const WriteSet::Write* WriteSet::find_write(std::string_view storage_key) const {
  const auto found = write_indexes_.find(storage_key);
  return found == write_indexes_.end() ? nullptr : &writes_[found->second];
}

std::optional<storage::Value> WriteSet::find_document(std::string_view storage_key) const {
  const Write* const write = find_write(storage_key);
  if (write == nullptr) return std::nullopt;
  return write->new_document;
}

const storage::Memtable* WriteSet::find_pinned_changes(std::uint64_t version) const {
  const auto pin = pins_.find(version);
  return pin == pins_.end() ? nullptr : &pin->second;
}

void WriteSet::retain_versions(std::span<const std::uint64_t> versions) {
  std::erase_if(pins_,
                [&](const auto& pin) { return std::ranges::count(versions, pin.first) == 0; });
}

void WriteSet::add_write(Write write, storage::Value first_event,
                         std::span<const Mutation> index_entries) {
  const auto get_excess_bytes = [](const Write& change) {
    const std::size_t old_bytes = get_document_bytes(change.old_document);
    return old_bytes - std::min(old_bytes, get_document_bytes(change.new_document));
  };
  ++version_;
  if (pins_.empty()) retained_bytes_ = 0;
  for (const Mutation& entry : index_entries) {
    if (entry.kind == MutationKind::put_run) {
      const auto run = std::make_shared<const storage::SortedRun>(entry.value);
      for (std::size_t index = 0; index < run->size(); ++index) {
        if (!changes_.find((*run)[index].key)) byte_count_ += (*run)[index].key.size();
      }
      changes_.put_run(run);
      continue;
    }
    if (!changes_.find(entry.key)) byte_count_ += entry.key.size();
    changes_.put(entry.key, entry.value, {});
  }
  changes_.put(write.storage_key, write.new_document, {});
  byte_count_ += get_document_bytes(write.new_document);
  const auto [found, is_new] = write_indexes_.try_emplace(write.storage_key, writes_.size());
  if (is_new) {
    byte_count_ += write.storage_key.size();
    old_bytes_ += get_excess_bytes(write);
    writes_.push_back(std::move(write));
    return;
  }
  Write& earlier = writes_[found->second];
  const auto is_retaining = [&](const auto& pin) {
    return pin.second.find(earlier.storage_key) == earlier.new_document;
  };
  if (std::ranges::any_of(pins_, is_retaining))
    retained_bytes_ += get_document_bytes(earlier.new_document);
  byte_count_ -= get_document_bytes(earlier.new_document);
  old_bytes_ -= get_excess_bytes(earlier);
  earlier.is_replacement |= write.is_replacement || !earlier.new_document;
  earlier.new_document = std::move(write.new_document);
  earlier.offsets = {};
  old_bytes_ += get_excess_bytes(earlier);
  if (!write.event) return;
  const std::size_t event_bytes = get_document_bytes(first_event) + write.event->size() +
                                  write.storage_key.size() + sizeof(Write);
  event_bytes_ += event_bytes;
  byte_count_ += event_bytes;
  if (first_event) earlier.event = std::move(first_event);
  writes_.push_back({.storage_key = std::move(write.storage_key),
                     .event = std::move(write.event),
                     .is_event_only = true});
}

}  // namespace waybill::shard
