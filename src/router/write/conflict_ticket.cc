#include "router/write/conflict_ticket.h"

#include <algorithm>

#include "messages/shard_methods.h"

namespace waybill::router {
namespace {

// A ticket number is the wall time in microseconds above this many random bits.
constexpr int ticket_random_bits = 11;
// A lease lasts for this many attempts like the last one.
constexpr int attempts_per_lease = 4;
// The filter is copied into every look-up's reply while the ticket holds a contended lease.
constexpr std::size_t max_filter_bytes = 4 * kibibyte;

// A shard that misses the request ends the lease when it expires.
Task<> send_release(Services& services, ShardId shard, messages::ReleaseLeaseRequest request) {
  ShardState* state = services.shards.find_shard(shard);
  if (state == nullptr) co_return;
  [[maybe_unused]] const Result<messages::Acknowledgement> reply =
      co_await state->client->call_primary(
          messages::shard_methods::release_lease, request,
          services.runtime.get_deadline_after(services.options.attempt_timeout));
}

}  // namespace

ConflictTicket::ConflictTicket(Context& context, ShardId shard, std::uint64_t queue_id,
                               std::string_view filter)
    : context_(context), shard_(shard) {
  if (filter.size() <= max_filter_bytes) filter_ = filter;
  Runtime& runtime = context.services.runtime;
  const std::uint64_t time_us = runtime.get_wall_time().time_since_epoch() / 1us;
  ticket_.set_queue_id(queue_id);
  ticket_.set_number(time_us << ticket_random_bits |
                     runtime.generate_random() >> (64 - ticket_random_bits));
}

// A lease may have been granted whose reply has not arrived.
ConflictTicket::~ConflictTicket() {
  messages::ReleaseLeaseRequest request;
  *request.mutable_ticket() = ticket_;
  request.set_has_completed(has_completed_);
  Services& services = context_.services;
  services.lease_releases.spawn(send_release(services, shard_, std::move(request)));
}

Duration ConflictTicket::get_idle_timeout() const {
  const MonotonicTime now = context_.services.runtime.get_monotonic_time();
  const Duration remaining = context_.get_deadline(now) - now;
  // The lease of a router that has died must expire well within request_timeout.
  return std::min(context_.services.options.attempt_timeout,
                  context_.request.max_time ? remaining : remaining / 4);
}

Duration ConflictTicket::get_lease_duration(Duration attempt_duration) const {
  return std::max(get_idle_timeout(), attempts_per_lease * attempt_duration);
}

bool ConflictTicket::may_write(std::string_view key) const {
  return has_lease_ ||
         (key == key_ && context_.services.runtime.get_monotonic_time() >= key_free_time_);
}

Task<bool> ConflictTicket::wait_for_lease(std::string key, Duration attempt_duration) {
  Services& services = context_.services;
  // A statement that wrote `key` without the lease has lost it.
  if (key != key_ || may_write(key)) {
    key_ = std::move(key);
    key_free_time_ = services.runtime.get_deadline_after(get_lease_duration(attempt_duration));
  }
  messages::AcquireLeaseRequest request;
  *request.mutable_ticket() = ticket_;
  request.set_filter(filter_);
  has_lease_ = false;
  bool has_advanced = false;
  while (!has_lease_) {
    const Duration timeout = get_idle_timeout();
    ShardState* state = services.shards.find_shard(shard_);
    if (state == nullptr || timeout <= Duration()) break;
    request.set_timeout_ms(to_milliseconds(timeout));
    request.set_lease_ms(to_milliseconds(get_lease_duration(attempt_duration)));
    const Result<messages::AcquireLeaseReply> reply = co_await state->client->call_primary(
        messages::shard_methods::acquire_lease, request,
        std::min(context_.get_deadline(), services.runtime.get_deadline_after(2 * timeout)));
    // The next attempt reports a shard that is unavailable.
    if (!reply.ok()) break;
    has_lease_ = reply->has_lease();
    if (!reply->has_advanced()) break;
    has_advanced = true;
  }
  co_return has_advanced;
}

}  // namespace waybill::router
