#include "shard/sessions/write_session.h"

#include "shard/sessions/packed_results.h"

namespace waybill::shard {
namespace {

constexpr std::size_t max_inline_result_bytes = 64;

// The identifier of a single-document statement's record. It omits the transaction number, so a
// session's next command overwrites its records instead of adding to them.
std::string make_record_id(std::uint32_t statement_index) {
  std::string record_id;
  append_big_endian(record_id, statement_index);
  return record_id;
}

Error set_outcome_unknown(Error error) {
  error.outcome_unknown = true;
  return error;
}

}  // namespace

Result<WriteSession> WriteSession::open(WriteBatch& write_batch, const Collection& collection,
                                        const messages::WriteIdentity& identity,
                                        const std::optional<HighWaterMark>& inherited_mark) {
  const Schema& schema = *collection.schema;
  if (identity.session().empty() || identity.session().size() > max_session_bytes) {
    return make_error(ErrorCode::bad_value, "session has {} bytes, expected 1 to {}",
                      identity.session().size(), max_session_bytes);
  }
  WriteSession session(write_batch, schema, identity);
  ASSIGN_OR_RETURN(const bool has_mark, session.load_mark(inherited_mark));
  HighWaterMark& mark = *session.mark_;
  if (has_mark && mark.transaction_number() >= identity.transaction_number()) {
    RETURN_IF_ERROR(session.check_mark());
    session.is_repeat_ = true;
  } else {
    // Every owner pulls such a mark by itself, so its successor need not accompany every migration.
    const bool is_pulled = mark.state() == HighWaterMark::INHERITED &&
                           collection.record.metadata().pulls_inherited_marks();
    if (has_mark && !is_pulled) {
      clear_transaction(mark, HighWaterMark::ACTIVE);
    } else {
      mark.Clear();
      mark.set_bounds_key_version(schema.key_version);
    }
    mark.set_transaction_number(identity.transaction_number());
  }
  if (mark.bounds_key_version() != schema.key_version) clear_key_bounds(mark);
  return session;
}

Result<bool> WriteSession::load_mark(const std::optional<HighWaterMark>& inherited_mark) {
  ASSIGN_OR_RETURN(const storage::Value value, write_batch_.read(make_mark_lookup_key(
                                                   schema_.incarnation, identity_.session())));
  has_stored_mark_ = value != nullptr;
  if (value) {
    RETURN_IF_ERROR(parse_record(*value, *mark_));
  } else if (inherited_mark) {
    *mark_ = *inherited_mark;
  } else {
    mark_->Clear();
    return false;
  }
  return true;
}

Status WriteSession::check_mark() const {
  Runtime& runtime = write_batch_.get_context().runtime;
  const std::int64_t number = identity_.transaction_number();
  if (mark_->state() == HighWaterMark::INHERITED) {
    WAYBILL_PROBE(runtime, "shard_inherited_mark_refused");
    return set_outcome_unknown(make_error(
        ErrorCode::query_plan_killed, "txnNumber {} was used before the collection {} was dropped",
        number, schema_.name));
  }
  if (mark_->transaction_number() > number) {
    WAYBILL_PROBE(runtime, "shard_superseded_number_refused");
    return set_outcome_unknown(make_error(ErrorCode::transaction_too_old,
                                          "txnNumber {} is below the session's txnNumber {}",
                                          number, mark_->transaction_number()));
  }
  if (mark_->state() == HighWaterMark::EXPIRED) {
    WAYBILL_PROBE(runtime, "shard_expired_records_refused");
    return set_outcome_unknown(make_error(ErrorCode::incomplete_transaction_history,
                                          "the retry records of txnNumber {} have expired",
                                          number));
  }
  return {};
}

std::string WriteSession::make_key_of(std::string_view record_id) const {
  return make_record_key(schema_.incarnation, identity_.session(), record_id);
}

// Ordered by upper bound, so the first record after a key is the first that can contain it.
std::string WriteSession::make_interval_record_id(std::uint32_t statement_index,
                                                  std::string_view max) const {
  std::string record_id = make_record_id(statement_index);
  append_big_endian(record_id, identity_.transaction_number());
  return std::move(record_id.append(max));
}

Result<std::optional<messages::StatementResult>> WriteSession::find_result(
    std::uint32_t statement_index) {
  if (auto packed = find_packed_result(mark_->packed_results(), statement_index)) return packed;
  if (statement_index == 0 && mark_->has_first_result()) return mark_->first_result();
  const std::string record_id = make_record_id(statement_index);
  if (record_id > mark_->highest_record_id()) return std::nullopt;
  ASSIGN_OR_RETURN(const storage::Value value, write_batch_.read(make_key_of(record_id)));
  if (!value) return std::nullopt;
  ASSIGN_OR_RETURN(RetryRecord record, parse_record<RetryRecord>(*value));
  if (record.transaction_number() != mark_->transaction_number()) return std::nullopt;
  return std::move(*record.mutable_result());
}

void WriteSession::record_result(std::uint32_t statement_index, std::string_view min,
                                 std::string_view max, const messages::StatementResult& result) {
  has_new_result_ = true;
  extend_key_bounds(*mark_, min, max.empty() ? min : max);
  if (pack_result(*mark_->mutable_packed_results(), statement_index, result)) {
    is_changed_ = true;
    return;
  }
  if (statement_index == 0 && result.ByteSizeLong() <= max_inline_result_bytes) {
    *mark_->mutable_first_result() = result;
    is_changed_ = true;
    return;
  }
  const KeyInterval interval =
      max.empty() ? shorten_interval(min, get_next_key(min)) : shorten_interval(min, max);
  stage_record(make_record_id(statement_index), interval, result);
}

Result<WriteSession::IntervalResults> WriteSession::find_interval_results(
    std::uint32_t statement_index, const KeyInterval& interval) {
  IntervalResults results{.complete_below = interval.max};
  if (!mark_->has_multi_key_version()) return results;
  if (mark_->multi_key_version() != schema_.key_version) {
    return set_outcome_unknown(
        make_error(ErrorCode::query_plan_killed,
                   "the shard key of {} changed during a multi-document write", schema_.name));
  }
  const std::string first_id = make_interval_record_id(statement_index, get_next_key(interval.min));
  if (first_id > mark_->highest_record_id()) return results;

  const std::string end_id =
      make_interval_record_id(statement_index, get_next_key(document::key_space_max));
  const std::size_t max_count = write_batch_.get_context().options.slice_documents;
  ASSIGN_OR_RETURN(
      const WriteBatch::RangeContent content,
      write_batch_.read_range({make_key_of(first_id), make_key_of(end_id)}, max_count));
  for (const auto& [key, value] : content.entries) {
    ASSIGN_OR_RETURN(results.records.emplace_back(), parse_record<RetryRecord>(*value));
  }
  if (!content.is_complete) {
    // The records of a current transaction are never removed, so at least one was read.
    results.complete_below = std::min(interval.max, results.records.back().interval().max());
  }
  return results;
}

void WriteSession::record_interval_result(std::uint32_t statement_index,
                                          const KeyInterval& interval,
                                          const messages::StatementResult& result) {
  extend_key_bounds(*mark_, interval.min, interval.max);
  mark_->set_multi_key_version(schema_.key_version);
  stage_record(make_interval_record_id(statement_index, interval.max), interval, result);
}

void WriteSession::stage_record(std::string record_id, const KeyInterval& interval,
                                const messages::StatementResult& result) {
  RetryRecord record;
  record.set_transaction_number(mark_->transaction_number());
  record.set_key_version(schema_.key_version);
  *record.mutable_interval() = encode_interval(interval);
  *record.mutable_result() = result;
  write_batch_.put(make_key_of(record_id), record.SerializeAsString(), MutationKind::put_uncached);
  if (record_id > mark_->highest_record_id()) mark_->set_highest_record_id(std::move(record_id));
  is_changed_ = true;
}

void WriteSession::raise_attempt(std::uint64_t attempt) {
  if (attempt <= mark_->attempt()) return;
  mark_->set_attempt(attempt);
  // The statement may choose any document.
  clear_key_bounds(*mark_);
  is_changed_ = true;
}

void WriteSession::stage_mark() {
  if (!std::exchange(is_changed_, false)) return;
  CHECK(mark_->state() == HighWaterMark::ACTIVE &&
            mark_->transaction_number() == identity_.transaction_number(),
        "txnNumber {} wrote under a mark with txnNumber {} and state={}",
        identity_.transaction_number(), mark_->transaction_number(), int{mark_->state()});
  LogContext& context = write_batch_.get_context();
  mark_->set_logged_time_ms(context.catalog.get_logged_time_ms());
  // An earlier release would keep the field under the session's next number.
  if (has_new_result_ && context.replica.get_cluster_version() >= ClusterVersion::release_0_4)
    mark_->set_result_time(to_underlying(context.replica.fix_next_entry_time()));
  write_batch_.put(make_high_water_mark_key(schema_.incarnation, identity_.session()),
                   mark_->SerializeAsString());
}

}  // namespace waybill::shard
