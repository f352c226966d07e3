#include "bench/shipment_client.h"

#include <algorithm>

namespace waybill::bench {
namespace {

// Bounds the search for distinct or present shipments when the skew leaves few candidates.
constexpr std::size_t max_draws_per_target = 16;

}  // namespace

ShipmentClient::ShipmentClient(Runtime& runtime, Workload& workload, std::size_t connection_index)
    : workload_(workload),
      options_(workload.options),
      session_(runtime, options_, workload.uri,
               options_.generator_index * options_.connection_count + connection_index) {}

Task<Status> ShipmentClient::send_ping() {
  session_.begin_command().append_int32("ping", 1);
  CO_RETURN_IF_ERROR(co_await session_.run_command(Session::Kind::administration, "admin"));
  co_return Status();
}

Task<Status> ShipmentClient::run_operation(Operation& operation) {
  targets_.clear();
  is_batch_ordered_ = options_.has_ordered_batches;
  switch (operation) {
    case Operation::read:
      choose_targets(1, false);
      return find_targets(ReadMode::primary);
    case Operation::projected_read:
      choose_targets(1, false);
      return find_targets(ReadMode::projection);
    case Operation::unknown_read:
      choose_targets(1, false);
      return find_unknown_key();
    case Operation::reference_read:
      choose_targets(1, false);
      return find_targets(ReadMode::reference);
    case Operation::multi_read:
      choose_targets(1 + random_() % options_.batch_size, false);
      return find_targets(ReadMode::primary);
    case Operation::follower_read:
      choose_targets(1, false);
      apply_session_expectations();
      return find_targets(ReadMode::follower);
    case Operation::range_scan:
      return scan_range();
    case Operation::ping:
      return send_ping();
    case Operation::update:
    case Operation::update_batch:
      choose_targets(operation == Operation::update ? 1 : options_.batch_size, true);
      if (!targets_.empty()) return update_targets();
      break;
    case Operation::find_and_modify:
      choose_targets(1, true);
      if (!targets_.empty()) return find_and_modify_target();
      break;
    case Operation::delete_batch:
      if (choose_expired_targets()) return delete_targets();
      operation = Operation::insert_batch;
      break;
    case Operation::insert:
    case Operation::insert_batch:
      break;
  }
  if (operation != Operation::insert_batch) operation = Operation::insert;
  const std::uint64_t count = operation == Operation::insert ? 1 : options_.batch_size;
  return insert_shipments(workload_.history.allocate_indexes(count), count);
}

std::optional<std::uint64_t> ShipmentClient::get_position() const {
  if (targets_.size() != 1) return std::nullopt;
  return workload_.codec.get_position(get_number(targets_.front()));
}

std::uint64_t ShipmentClient::choose_index() {
  return workload_.keys.choose_index(random_, workload_.deleted_count,
                                     workload_.history.get_index_count());
}

void ShipmentClient::choose_targets(std::size_t count, bool requires_presence) {
  for (std::size_t draw = 0; targets_.size() < count && draw < count * max_draws_per_target;
       ++draw) {
    const Target target{workload_.history.get_expectation(choose_index())};
    if (requires_presence && target.presence != Presence::present) continue;
    const auto next = std::ranges::lower_bound(targets_, target.index, {}, &Target::index);
    if (next == targets_.end() || next->index != target.index) targets_.insert(next, target);
  }
}

void ShipmentClient::set_consecutive_targets(std::uint64_t first, std::uint64_t count) {
  targets_.clear();
  for (std::uint64_t index = first; index < first + count; ++index) {
    targets_.push_back({workload_.history.get_expectation(index)});
  }
}

void ShipmentClient::append_key_filter(document::Builder& builder, std::string_view name,
                                       const Target& target) const {
  builder.begin_document(name)
      .append_string(options_.shard_key, workload_.codec.get_key(get_number(target)).get_text())
      .end_nested();
}

void ShipmentClient::report_failure(const Target& target, const Status& status) {
  if (!status.ok()) workload_.report_violation(get_number(target), status.error().message);
}

Expectation& ShipmentClient::get_session_expectation(std::uint64_t index) {
  Expectation& expectation = session_expectations_[index % session_expectations_.size()];
  if (expectation.index != index) expectation = {index};
  return expectation;
}

void ShipmentClient::apply_session_expectations() {
  for (Target& target : targets_) {
    const bool is_loaded_and_present =
        target.index < options_.get_loaded_count() && target.presence == Presence::present;
    static_cast<Expectation&>(target) = get_session_expectation(target.index);
    // Every session is causally later than the load.
    if (is_loaded_and_present) target.presence = Presence::present;
  }
}

}  // namespace waybill::bench
