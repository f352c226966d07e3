#include <algorithm>

#include "bench/shipment_client.h"

namespace waybill::bench {

using document::Builder;
using document::DocumentView;

Task<Result<DocumentView>> ShipmentClient::run_write(std::string_view command_name,
                                                     std::string_view sequence_name) {
  session_.begin_command()
      .append_string(command_name, options_.collection)
      .append_boolean("ordered", is_batch_ordered_ || targets_.size() == 1);
  return session_.run_command(Session::Kind::write, options_.database,
                              {sequence_name, statements_});
}

Task<Status> ShipmentClient::insert_shipments(std::uint64_t first, std::uint64_t count) {
  set_consecutive_targets(first, count);
  return insert_targets();
}

Task<Status> ShipmentClient::insert_targets() {
  const ScanState initial_state = workload_.codec.make_initial_state();
  statements_.clear();
  for (const Target& target : targets_) {
    workload_.history.set_presence(target.index, Presence::inserting);
    workload_.codec.append_shipment(statements_, get_number(target), initial_state);
  }
  const Result<DocumentView> reply = co_await run_write("insert", "documents");
  if (!reply.ok()) {
    // Each key is inserted once, so a duplicate means that a retry ran again.
    if (reply.error().code == ErrorCode::duplicate_key) report_failure(targets_[0], reply.error());
    co_return reply.error();
  }
  if (std::cmp_not_equal(get_integer(*reply, "n"), targets_.size())) {
    workload_.report_violation(get_number(targets_.front()),
                               fmt::format("insert returned n={}, expected {}",
                                           get_integer(*reply, "n"), targets_.size()));
  }
  for (const Target& target : targets_) {
    workload_.history.set_presence(target.index, Presence::present);
    get_session_expectation(target.index).presence = Presence::present;
  }
  co_return Status();
}

// Records the scans of targets_, of which `matched_count` were applied; -1 means unknown.
void ShipmentClient::record_scans(std::int64_t matched_count) {
  const bool has_matched_all = std::cmp_equal(matched_count, targets_.size());
  std::int64_t acknowledged_count = 0;
  for (const Target& target : targets_) {
    const std::int64_t token =
        workload_.codec.get_scan_token(get_number(target), target.scan_sequence);
    // Only a shipment with a concurrent delete may have been missed.
    if (has_matched_all ||
        (matched_count >= 0 && workload_.history.get_presence(target.index) == Presence::present)) {
      ++acknowledged_count;
      workload_.history.record_acknowledged_scan(target, token);
      get_session_expectation(target.index) = {target.index, target.min_scan_count + 1,
                                               Presence::present};
    } else {
      workload_.history.record_unknown_scan(target.index, token);
    }
  }
  if (matched_count >= 0 &&
      (matched_count < acknowledged_count || std::cmp_greater(matched_count, targets_.size()))) {
    workload_.report_violation(get_number(targets_.front()),
                               fmt::format("an update modified {} documents, expected {}",
                                           matched_count, acknowledged_count));
  }
}

Task<Status> ShipmentClient::update_targets() {
  statements_.clear();
  for (Target& target : targets_) {
    target.scan_sequence = workload_.history.begin_scan(target.index);
    Builder statement(std::move(statements_));
    append_key_filter(statement, "q", target);
    workload_.codec.append_scan_update(statement.begin_document("u"), get_number(target),
                                       target.scan_sequence);
    statements_ = statement.end_nested().finish();
  }
  const Result<DocumentView> reply = co_await run_write("update", "updates");
  if (!reply.ok()) {
    record_scans(-1);
    co_return reply.error();
  }
  const std::int64_t matched_count = get_integer(*reply, "n");
  if (matched_count < 0 || matched_count != get_integer(*reply, "nModified")) {
    workload_.report_violation(get_number(targets_.front()),
                               fmt::format("update returned n={} and nModified={}", matched_count,
                                           get_integer(*reply, "nModified")));
  }
  record_scans(matched_count);
  co_return Status();
}

Task<Status> ShipmentClient::find_and_modify_target() {
  Target& target = targets_.front();
  target.scan_sequence = workload_.history.begin_scan(target.index);
  Builder& command = session_.begin_command().append_string("findAndModify", options_.collection);
  append_key_filter(command, "query", target);
  workload_.codec.append_scan_update(command.begin_document("update"), get_number(target),
                                     target.scan_sequence);
  command.end_nested().append_boolean("new", true);
  const auto reply = co_await session_.run_command(Session::Kind::write, options_.database);
  if (!reply.ok()) {
    record_scans(-1);
    co_return reply.error();
  }
  const document::ValueView value = reply->get("value");
  record_scans(value.is_document() ? 1 : 0);
  if (!value.is_document()) co_return Status();
  ++target.min_scan_count;
  check_document(value.as_document(), target, ReadMode::primary);
  if (get_integer(value.as_document(), "last_scan") != target.scan_sequence) {
    workload_.report_violation(
        get_number(target),
        fmt::format("findAndModify returned last_scan={}, expected {}",
                    get_integer(value.as_document(), "last_scan"), target.scan_sequence));
  }
  co_return Status();
}

// Chooses the oldest shipments, but leaves at least half as many as were loaded.
bool ShipmentClient::choose_expired_targets() {
  const std::uint64_t count = options_.batch_size;
  std::uint64_t first = workload_.deleted_count;
  do {
    if (first + count + options_.get_loaded_count() / 2 > workload_.history.get_index_count()) {
      return false;
    }
  } while (!workload_.deleted_count.compare_exchange_weak(first, first + count));
  set_consecutive_targets(first, count);
  std::erase_if(targets_,
                [](const Target& target) { return target.presence != Presence::present; });
  return !targets_.empty();
}

Task<Status> ShipmentClient::delete_targets() {
  statements_.clear();
  for (const Target& target : targets_) {
    workload_.history.set_presence(target.index, Presence::deleting);
    Builder statement(std::move(statements_));
    append_key_filter(statement, "q", target);
    statements_ = statement.append_int32("limit", 1).finish();
  }
  CO_ASSIGN_OR_RETURN(const DocumentView reply, co_await run_write("delete", "deletes"));
  if (std::cmp_not_equal(get_integer(reply, "n"), targets_.size())) {
    workload_.report_violation(
        get_number(targets_.front()),
        fmt::format("delete returned n={}, expected {}", get_integer(reply, "n"), targets_.size()));
  }
  for (const Target& target : targets_) {
    workload_.history.set_presence(target.index, Presence::deleted);
    get_session_expectation(target.index).presence = Presence::deleted;
  }
  co_return Status();
}

}  // namespace waybill::bench
