#include "shard/transaction/session_marks.h"

#include "messages/transaction_id.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {

SessionMarks::SessionMarks(std::string_view transaction_id,
                           std::span<const WriteSet::Write> writes) {
  const auto id = messages::TransactionId::parse(transaction_id);
  CHECK(id, "transaction_id={} is malformed", to_hex(transaction_id));
  session_ = id->session;
  transaction_number_ = id->number;
  for (const WriteSet::Write& write : writes)
    stored_marks_.try_emplace(split_key(document_tag, write.storage_key).incarnation);
}

Result<bool> SessionMarks::load_marks(WriteBatch& write_batch) {
  Status status;
  bool is_latest = true;
  // Reading past a missing mark lets one disk job load all.
  for (auto& [incarnation, stored] : stored_marks_) {
    auto mark = read_high_water_mark(write_batch, make_high_water_mark_key(incarnation, session_));
    if (!mark.ok()) {
      status = std::move(mark).error();
      continue;
    }
    stored = *std::move(mark);
    is_latest &= !stored || stored->transaction_number() <= transaction_number_;
  }
  RETURN_IF_ERROR(std::move(status));
  return is_latest;
}

void SessionMarks::stage_marks(WriteBatch& write_batch, std::span<const WriteSet::Write> writes,
                               std::span<const std::shared_ptr<const Schema>> schemas) const {
  std::map<IncarnationId, HighWaterMark> marks;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    if (!schemas[index]) continue;
    const Schema& schema = *schemas[index];
    HighWaterMark& mark = marks[schema.incarnation];
    mark.set_bounds_key_version(schema.key_version);
    const std::string_view key =
        std::string_view(writes[index].storage_key).substr(schema.document_prefix.size());
    extend_key_bounds(mark, key, key);
  }
  for (auto& [incarnation, mark] : marks) {
    mark.set_transaction_number(transaction_number_);
    // It has no retry records, so a write with the same number is refused too.
    mark.set_state(HighWaterMark::EXPIRED);
    mark.set_logged_time_ms(write_batch.get_context().catalog.get_logged_time_ms());
    if (const std::optional<HighWaterMark>& stored = stored_marks_.at(incarnation))
      mark = merge_marks(*stored, std::move(mark));
    write_batch.put(make_high_water_mark_key(incarnation, session_), mark.SerializeAsString());
  }
}

std::size_t SessionMarks::get_byte_count() const {
  constexpr std::size_t max_mark_bytes = 192;
  return stored_marks_.size() * max_mark_bytes;
}

Error make_superseded_error() {
  return make_error(ErrorCode::transaction_too_old,
                    "the transaction's session has since written with a higher txnNumber");
}

}  // namespace waybill::shard
