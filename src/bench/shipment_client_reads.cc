#include <algorithm>

#include "bench/shipment_client.h"
#include "document/json.h"

namespace waybill::bench {

using document::Builder;
using document::DocumentView;

void ShipmentClient::check_document(DocumentView document, Target& target, ReadMode mode) {
  if (std::exchange(target.was_found, true)) {
    workload_.report_violation(get_number(target), "returned twice by one query");
  }
  const Result<ScanState> state =
      mode == ReadMode::projection
          ? workload_.codec.check_projection(document, get_number(target), scratch_)
          : workload_.codec.check_shipment(document, get_number(target), scratch_);
  if (!state.ok()) {
    report_failure(target, state.error());
    return;
  }
  if (mode == ReadMode::import) {
    workload_.history.import_state(target.index, *state);
    workload_.imported_count += 1 + state->count;
    return;
  }
  Status status = workload_.history.check_found(target, *state);
  if (status.ok() && mode == ReadMode::verification) {
    status = workload_.history.check_final_state(target.index, *state);
  }
  report_failure(target, status);
  get_session_expectation(target.index) = {target.index, state->count, Presence::present};
}

// Requires that targets_ is sorted by index.
void ShipmentClient::check_found_document(DocumentView document, ReadMode mode) {
  if (targets_.size() == 1 && mode != ReadMode::scan) {
    check_document(document, targets_.front(), mode);
    return;
  }
  if (const auto position = ShipmentCodec::parse_key(document.get(options_.shard_key))) {
    const std::uint64_t number = workload_.codec.get_number(*position);
    const auto target =
        std::ranges::lower_bound(targets_, number / options_.generator_count, {}, &Target::index);
    if (target != targets_.end() && get_number(*target) == number) {
      check_document(document, *target, mode);
      return;
    }
    // A scan also returns new shipments and those of other generators, in any valid state.
    if (mode == ReadMode::scan) {
      const Result<ScanState> state = workload_.codec.check_shipment(document, number, scratch_);
      if (!state.ok()) workload_.report_violation(number, state.error().message);
      return;
    }
  }
  workload_.report_violation(
      get_number(targets_.front()),
      "its query also returned " + document::format_value(document.as_value()));
}

Task<Status> ShipmentClient::find_targets(ReadMode mode) {
  Builder& command = session_.begin_command().append_string("find", options_.collection);
  if (mode == ReadMode::reference) {
    command.begin_document("filter")
        .append_string("reference", ShipmentCodec::get_reference(get_number(targets_.front())))
        .end_nested();
  } else if (targets_.size() == 1) {
    append_key_filter(command, "filter", targets_.front());
    command.append_int32("limit", 1).append_boolean("singleBatch", true);
  } else {
    command.begin_document("filter").begin_document(options_.shard_key).begin_array("$in");
    for (const Target& target : targets_) {
      command.append_string("", workload_.codec.get_key(get_number(target)).get_text());
    }
    command.end_nested().end_nested().end_nested();
  }
  if (mode == ReadMode::projection) {
    ShipmentCodec::append_projection(command.begin_document("projection"));
    command.end_nested();
  }
  auto check = [&](DocumentView document) { check_found_document(document, mode); };
  const auto kind = mode == ReadMode::follower ? Session::Kind::follower_read : Session::Kind::read;
  CO_RETURN_IF_ERROR(
      co_await run_find(session_, kind, options_.database, options_.collection, check));
  for (const Target& target : targets_) {
    if (!target.was_found) report_failure(target, workload_.history.check_not_found(target));
  }
  co_return Status();
}

Task<Status> ShipmentClient::find_unknown_key() {
  const std::uint64_t number = get_number(targets_.front());
  scratch_ = workload_.codec.get_key(number).get_text();
  scratch_ += 'X';
  Builder& command = session_.begin_command().append_string("find", options_.collection);
  command.begin_document("filter").append_string(options_.shard_key, scratch_).end_nested();
  command.append_int32("limit", 1).append_boolean("singleBatch", true);
  auto report = [&](DocumentView /*document*/) {
    workload_.report_violation(number, "a query for its key with the suffix X found a document");
  };
  co_return co_await run_find(session_, Session::Kind::read, options_.database, options_.collection,
                              report);
}

Task<Status> ShipmentClient::scan_range() {
  const std::vector<std::uint64_t>& indexes = workload_.indexes_in_key_order;
  const std::size_t first = random_() % indexes.size();
  const std::size_t end = std::min(indexes.size(), first + options_.scan_limit);
  for (std::size_t rank = first; rank < end; ++rank) {
    targets_.push_back({workload_.history.get_expectation(indexes[rank])});
  }
  const std::uint64_t first_position = workload_.codec.get_position(get_number(targets_.front()));
  const std::uint64_t last_position = workload_.codec.get_position(get_number(targets_.back()));
  std::ranges::sort(targets_, {}, &Target::index);

  Builder& command = session_.begin_command().append_string("find", options_.collection);
  command.begin_document("filter")
      .begin_document(options_.shard_key)
      .append_string("$gte", ShipmentCodec::format_key(first_position).get_text())
      .append_string("$lte", ShipmentCodec::format_key(last_position).get_text())
      .end_nested()
      .end_nested();
  command.begin_document("sort").append_int32(options_.shard_key, 1).end_nested();
  command.append_int64("limit", static_cast<std::int64_t>(options_.scan_limit));

  std::size_t row_count = 0;
  std::uint64_t next_position = first_position;
  auto check = [&](DocumentView document) {
    const std::uint64_t position =
        ShipmentCodec::parse_key(document.get(options_.shard_key)).value_or(0);
    if (++row_count > options_.scan_limit || position < next_position || position > last_position) {
      workload_.report_violation(workload_.codec.get_number(position),
                                 "returned out of order, or beyond the bounds or limit of a scan");
    }
    next_position = position + 1;
    check_found_document(document, ReadMode::scan);
  };
  CO_RETURN_IF_ERROR(co_await run_find(session_, Session::Kind::read, options_.database,
                                       options_.collection, check));
  for (const Target& target : targets_) {
    const bool is_past_limit = row_count == options_.scan_limit &&
                               workload_.codec.get_position(get_number(target)) >= next_position;
    if (!target.was_found && !is_past_limit) {
      report_failure(target, workload_.history.check_not_found(target));
    }
  }
  co_return Status();
}

Task<Status> ShipmentClient::import_shipments(std::uint64_t first, std::uint64_t count) {
  set_consecutive_targets(first, count);
  return find_targets(ReadMode::import);
}

Task<Status> ShipmentClient::verify_shipments(std::uint64_t first, std::uint64_t count) {
  set_consecutive_targets(first, count);
  return find_targets(ReadMode::verification);
}

}  // namespace waybill::bench
