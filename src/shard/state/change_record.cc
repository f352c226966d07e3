#include "shard/state/change_record.h"

#include "base/work_sizes.h"
#include "document/builder.h"
#include "runtime/executor.h"
#include "shard/conversions.h"
#include "shard/records.pb.h"
#include "shard/state/fragment_log.h"
#include "shard/state/storage_keys.h"
#include "storage/store/sorted_run.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using document::ValueView;
using messages::Change;

// A location holds a value's type, offset and size, from the high bits to the low.
constexpr int location_field_bits = 28;
constexpr std::uint64_t location_field_mask = (1 << location_field_bits) - 1;

std::int64_t encode_location(ValueView value, std::uint64_t offset) {
  const std::uint64_t type = to_underlying(value.type());
  return static_cast<std::int64_t>((type << location_field_bits | offset) << location_field_bits |
                                   value.payload().size());
}

ValueView decode_location(std::uint64_t location, std::string_view values) {
  const auto type = static_cast<document::BsonType>(location >> 2 * location_field_bits);
  return ValueView(type, values.substr(location >> location_field_bits & location_field_mask,
                                       location & location_field_mask));
}

void append_document_key(document::Builder& record, const Schema& schema, DocumentView document) {
  bool has_id = false;
  record.begin_document("k");
  for (const auto& field : schema.pattern.get_fields()) {
    record.append_value(field.path, document.get_path(field.path));
    has_id |= field.path == "_id";
  }
  if (!has_id) record.append_value("_id", document.get("_id"));
  record.end_nested();
  const auto is_missing = [&](const auto& field) {
    return document.get_path(field.path).is_missing();
  };
  if (std::ranges::none_of(schema.pattern.get_fields(), is_missing)) return;
  record.begin_document("m");
  for (const auto& field : schema.pattern.get_fields()) {
    if (is_missing(field)) record.append_null(field.path);
  }
  record.end_nested();
}

void append_fields(document::Builder& record, std::string_view document, const FieldChanges& fields,
                   const PatchLayout* patch) {
  record.begin_document("u");
  for (const auto& [path, value] : fields) {
    if (value.is_missing()) {
      record.append_null(path);
      continue;
    }
    const std::size_t offset = patch != nullptr ? patch->find_literal(value.payload())
                                                : value.payload().data() - document.data();
    record.append_int64(path, encode_location(value, offset));
  }
  record.end_nested();
}

std::string build_update_description(DocumentView locations, std::string_view values) {
  document::Builder description;
  description.begin_document("updatedFields");
  for (const auto& [path, location] : locations) {
    if (!location.is_null())
      description.append_value(path, decode_location(location.as_int64(), values));
  }
  description.end_nested().begin_array("removedFields");
  for (const auto& [path, location] : locations) {
    if (location.is_null()) description.append_string("", path);
  }
  return description.end_nested().append_array("truncatedArrays", {}).finish();
}

void decode_record(DocumentView record, const MutationView& mutation, bool is_for_restore,
                   Change& change) {
  if (!mutation.value.empty()) {
    change.set_kind(!record.get("u").is_missing()   ? Change::UPDATE
                    : !record.get("r").is_missing() ? Change::REPLACE
                                                    : Change::INSERT);
  } else {
    change.set_kind(Change::DELETE);
  }
  change.mutable_name()->assign(record.get("n").as_string());
  if (const ValueView number = record.get("s"); !number.is_missing())
    change.set_statement_number(static_cast<std::uint32_t>(number.as_int32()));
  change.set_incarnation(to_underlying(split_key(document_tag, mutation.key).incarnation));
  change.mutable_document_key()->assign(record.get("k").payload());
  if (change.document_key().empty()) {
    change.set_document_key(
        document::Builder().append_value("_id", DocumentView(mutation.value).get("_id")).finish());
  }
  const bool is_patch = mutation.kind == MutationKind::patch;
  if (change.kind() == Change::UPDATE && !is_for_restore) {
    change.mutable_missing_key_fields()->assign(record.get("m").payload());
    change.set_update_description(
        build_update_description(record.get("u").as_document(), mutation.value));
  } else if (change.kind() != Change::DELETE) {
    (is_patch ? change.mutable_patch() : change.mutable_document())->assign(mutation.value);
  }
}

// Appends the selected changes among `mutations`. `ordinal` counts all changes.
void decode_records(std::span<const MutationView> mutations,
                    const messages::ChangesRequest& request, std::uint32_t& ordinal,
                    messages::ChangesReply& reply) {
  const auto run_mutation =
      std::ranges::find(mutations, MutationKind::put_compressed_run, &MutationView::kind);
  std::optional<storage::SortedRun> run;
  std::string buffer;
  const std::uint32_t first_ordinal = ordinal + 1;
  for (std::size_t index = 1; index < mutations.size(); ++index) {
    if (mutations[index].kind != MutationKind::change_record) continue;
    const DocumentView record(mutations[index].key);
    ++ordinal;
    if (!messages::is_in_scope(request, record.get("n").as_string())) continue;
    if (!record.get(request.is_for_restore() ? "e" : "h").is_missing()) continue;
    if (const ValueView event = record.get("e"); !event.is_missing()) {
      Change& change = *reply.add_changes();
      const std::string_view bytes = event.as_binary();
      CHECK(change.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
            "the event with ordinal={} is malformed", ordinal);
      change.set_ordinal(ordinal);
      continue;
    }
    MutationView mutation = mutations[index - 1];
    if (run_mutation != mutations.end()) {
      if (!run) {
        run.emplace(storage::make_value(std::string(run_mutation->value)),
                    storage::SortedRun::Format::compressed);
      }
      CHECK(ordinal - first_ordinal < run->size(), "a run of {} documents has more change records",
            run->size());
      const auto [key, value, compression] = (*run)[ordinal - first_ordinal];
      mutation = {MutationKind::put, key, compression.decode_value(value, buffer)};
    }
    Change& change = *reply.add_changes();
    change.set_ordinal(ordinal);
    decode_record(record, mutation, request.is_for_restore(), change);
  }
}

// Appends the entries of `document_key` in `mutation`, whose key starts with `index_prefix`.
void add_entry_changes(const MutationView& mutation, std::string_view index_prefix,
                       std::string_view document_key, messages::ChangesReply& reply) {
  const auto add_entry = [&](const storage::SortedRun::Entry& entry) {
    if (!entry.key.ends_with(document_key)) return;
    Change& change = *reply.add_changes();
    change.set_kind(entry.is_removal() ? Change::DELETE : Change::INSERT);
    change.mutable_document_key()->assign(document_key);
    change.mutable_document()->assign(entry.key.substr(index_prefix.size()));
  };
  if (mutation.kind != MutationKind::put_run) return add_entry({mutation.key, mutation.value});
  for (std::string_view run = mutation.value; !run.empty();) {
    const storage::SortedRun::Entry entry = storage::SortedRun::load_entry(run.data());
    add_entry(entry);
    run.remove_prefix(storage::SortedRun::get_encoded_size(entry));
  }
}

// A write logs its index entries directly before its document.
void decode_updated_entries(std::span<const MutationView> mutations,
                            const messages::ChangesRequest& request, std::uint32_t& /*ordinal*/,
                            messages::ChangesReply& reply) {
  // The byte of the layout precedes a document key.
  constexpr std::size_t layout_bytes = 1;
  for (std::size_t index = 2; index < mutations.size(); ++index) {
    if (mutations[index].kind != MutationKind::change_record) continue;
    for (std::size_t end = index - 1; end > 0; --end) {
      const MutationView& mutation = mutations[end - 1];
      if (mutation.kind == MutationKind::change_record || !mutation.key.starts_with(index_tag))
        break;
      if (!mutation.key.starts_with(request.scope())) continue;
      const DocumentView record(mutations[index].key);
      if (record.get("u").is_missing() && record.get("r").is_missing()) break;
      const std::string_view key = split_key(document_tag, mutations[index - 1].key).suffix;
      add_entry_changes(mutation, request.scope(), key.substr(layout_bytes), reply);
    }
  }
}

using RecordDecoder = decltype(&decode_records);

struct Fragment {
  replication::EntryPointer entry;
  std::string_view bytes;
};

Task<Result<Fragment>> read_fragment(replication::Replica& replica, MutationView consumption) {
  const auto index = load_little_endian<replication::LogIndex>(consumption.value.data());
  CO_ASSIGN_OR_RETURN(const auto entries, co_await replica.read_applied_entries(index, 1));
  CO_ASSIGN_OR_RETURN(const std::vector<MutationView> mutations,
                      view_payload(entries.front()->payload));
  const auto put = std::ranges::find(mutations, consumption.key, &MutationView::key);
  CHECK(put != mutations.end(), "entry {} lacks fragment 0x{}", index, to_hex(consumption.key));
  co_return Fragment{entries.front(), put->value};
}

// `payload` holds one large write. Its ordinal is `ordinal` + 1, whether or not it is a client's.
messages::ChangesReply decode_fragments(RecordDecoder decode, std::string payload,
                                        const messages::ChangesRequest& request,
                                        std::uint32_t ordinal) {
  messages::ChangesReply reply;
  decode(view_payload(payload).value(), request, ordinal, reply);
  return reply;
}

Task<Status> decode_payload_records(RecordDecoder decode, const messages::ChangeSource& source,
                                    std::string_view payload, messages::ChangesReply& reply) {
  CO_ASSIGN_OR_RETURN(const std::vector<MutationView> mutations, view_payload(payload));
  const messages::ChangesRequest& request = source.request;
  const auto is_consumption = [](const MutationView& mutation) {
    return mutation.kind == MutationKind::consume_fragment;
  };
  auto next = std::ranges::find_if(mutations, is_consumption);
  std::uint32_t ordinal = 0;
  decode({mutations.begin(), next}, request, ordinal, reply);
  if (next == mutations.end()) co_return Status();
  if (!is_change_fragment(next->key)) {
    // The log may have omitted these fragments.
    decode({next, mutations.end()}, request, ++ordinal, reply);
    co_return Status();
  }

  const auto end = std::find_if_not(next, mutations.end(), is_consumption);
  const std::size_t max_bytes = (end - next) * work_sizes::slice_bytes;
  // The payload and its changes. The changes of earlier large writes stay charged.
  const std::size_t earlier_bytes = source.fragment_charge.get_byte_count();
  if (earlier_bytes == 0) {
    source.fragment_charge =
        co_await get_memory_budget(source.runtime, MemoryUse::large_values).acquire(2 * max_bytes);
  }
  source.fragment_charge.resize(earlier_bytes + 2 * max_bytes);
  std::string joined;
  for (const auto first = next; next != end; ++next) {
    CO_ASSIGN_OR_RETURN(const Fragment fragment, co_await read_fragment(source.replica, *next));
    if (next == first) joined.reserve((end - first) * fragment.bytes.size());
    joined.append(fragment.bytes);
    co_await yield_if_needed(source.runtime, count_work_units(fragment.bytes.size()));
  }
  messages::ChangesReply large = co_await run_in_background(
      source.runtime, ThreadPool::compute,
      [decode, joined = std::move(joined), request, ordinal]() mutable {
        return decode_fragments(decode, std::move(joined), request, ordinal);
      });
  source.fragment_charge.resize(earlier_bytes + (large.changes().empty() ? 0 : max_bytes));
  for (Change& change : *large.mutable_changes()) *reply.add_changes() = std::move(change);
  decode({next, mutations.end()}, request, ++ordinal, reply);
  co_return Status();
}

// A write logs its session's mark in the entry of its changes.
Task<Status> decode_changes_and_marks(const messages::ChangeSource& source,
                                      std::string_view payload, messages::ChangesReply& reply) {
  const int first_index = reply.changes_size();
  CO_RETURN_IF_ERROR(co_await decode_payload_records(decode_records, source, payload, reply));
  std::map<std::uint64_t, Change*> changes_by_incarnation;
  for (int index = first_index; index < reply.changes_size(); ++index)
    changes_by_incarnation[reply.changes(index).incarnation()] = reply.mutable_changes(index);
  if (changes_by_incarnation.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::vector<MutationView> mutations, view_payload(payload));
  for (const MutationView& mutation : mutations) {
    if ((mutation.kind != MutationKind::put && mutation.kind != MutationKind::put_uncached) ||
        !mutation.key.starts_with(high_water_mark_tag))
      continue;
    const auto [incarnation, session] = split_key(high_water_mark_tag, mutation.key);
    const auto found = changes_by_incarnation.find(to_underlying(incarnation));
    if (found == changes_by_incarnation.end()) continue;
    CO_ASSIGN_OR_RETURN(const auto stored, parse_record<HighWaterMark>(mutation.value));
    messages::SessionMark& mark = *found->second->add_marks();
    mark.mutable_session()->assign(session);
    mark.set_transaction_number(stored.transaction_number());
  }
  co_return Status();
}

}  // namespace

std::string encode_change_record(const Schema& schema, const Mutation& mutation,
                                 const storage::Value& old_document, const FieldChanges* fields,
                                 const PatchLayout* patch) {
  document::Builder record;
  record.append_string("n", schema.name);
  const auto key_fields = schema.pattern.get_fields();
  if (mutation.kind != MutationKind::put || key_fields.size() > 1 ||
      key_fields.front().path != "_id") {
    append_document_key(record, schema,
                        DocumentView(mutation.value ? *mutation.value : *old_document));
  }
  if (old_document && mutation.value && fields == nullptr) record.append_null("r");
  if (fields != nullptr) append_fields(record, *mutation.value, *fields, patch);
  return record.finish();
}

void add_statement_number(std::string& record, std::uint32_t statement_number) {
  record = document::Builder()
               .append_fields(DocumentView(record))
               .append_int32("s", static_cast<std::int32_t>(statement_number))
               .finish();
}

void hide_from_streams(std::string& record) {
  record = document::Builder().append_fields(DocumentView(record)).append_null("h").finish();
}

std::string encode_event_record(const Mutation& mutation, std::uint32_t statement_number) {
  MutationView view{mutation.kind, mutation.key, mutation.operand};
  if (mutation.kind == MutationKind::put) view.value = *mutation.value;
  Change change;
  decode_record(DocumentView(mutation.change_record), view, /*is_for_restore=*/false, change);
  change.set_statement_number(statement_number);
  return document::Builder()
      .append_string("n", change.name())
      .append_binary("e", change.SerializeAsString())
      .finish();
}

bool lacks_changes(std::string_view payload) {
  return !may_contain_mutation(payload, [](const MutationView& mutation) {
    return mutation.kind == MutationKind::change_record || is_change_fragment(mutation.key);
  });
}

Task<Status> decode_changes(const messages::ChangeSource& source, std::string_view payload,
                            messages::ChangesReply& reply) {
  if (source.request.is_for_restore()) return decode_changes_and_marks(source, payload, reply);
  return decode_payload_records(decode_records, source, payload, reply);
}

Task<Status> decode_entry_changes(const messages::ChangeSource& source, std::string_view payload,
                                  messages::ChangesReply& reply) {
  return decode_payload_records(decode_updated_entries, source, payload, reply);
}

}  // namespace waybill::shard
