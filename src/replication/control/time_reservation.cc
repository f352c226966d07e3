#include "replication/control/time_reservation.h"

#include "replication/membership.h"

namespace waybill::replication {
namespace {

// In election timeouts. A call includes a sync.
constexpr int call_timeout_factor = 8;

}  // namespace

Task<Status> TimeReservation::reserve_time(HybridTime time, MonotonicTime deadline) {
  if (time <= reserved_time_) co_return Status();
  std::optional<Status> stored =
      co_await run_with_deadline(context_.runtime, store_on_quorum(time), deadline);
  if (stored) co_return *std::move(stored);
  co_return make_error(ErrorCode::timeout,
                       "no quorum stored the read's cluster time for {} before the deadline",
                       context_.name);
}

Task<Status> TimeReservation::store_on_quorum(HybridTime time) {
  const Mutex::Lock lock = co_await mutex_.lock();
  if (time <= reserved_time_) co_return Status();
  // The round also covers the readers that wait for the mutex, and those of the rest of the second.
  const HybridTime end_time =
      get_reservation_end({.time = std::max(time, context_.runtime.get_hybrid_clock().get_time())});
  calls_.cancel_all();
  storing_names_.clear();
  const ReplicaSet members = consensus_.get_core().get_members();
  pending_call_count_ = members.members().size();
  for (const Member& member : members.members()) calls_.spawn(store_on_member(member, end_time));
  while (!is_quorum(members,
                    [this](const std::string& name) { return storing_names_.contains(name); })) {
    if (pending_call_count_ == 0) {
      if (consensus_.get_core().get_term() != term_ || !consensus_.is_primary()) {
        co_return consensus_.make_refusal(ErrorCode::not_primary,
                                          fmt::format("is not the primary of term {}", term_));
      }
      co_return make_error(ErrorCode::out_of_disk_space,
                           "no majority of replica set {} can store the cluster time of a causally "
                           "consistent read",
                           members.name());
    }
    co_await member_answered_.wait();
  }
  reserved_time_ = end_time;
  co_return Status();
}

Task<> TimeReservation::store_on_member(Member member, HybridTime time) {
  bool is_stored = false;
  if (member.name() == context_.name) {
    is_stored = (co_await consensus_.store_reserved_time(term_, time)).ok();
  } else {
    ReserveTimeRequest request;
    request.set_term(to_underlying(term_));
    request.set_time(to_underlying(time));
    const rpc::Peer peer = to_peer(member);
    const MonotonicTime deadline = context_.runtime.get_deadline_after(
        call_timeout_factor * context_.options.election_timeout);
    rpc::Client& client = consensus_.get_control_client();
    is_stored = (co_await client.call(reserve_time_method, peer, request, deadline)).ok();
  }
  if (is_stored) storing_names_.insert(member.name());
  --pending_call_count_;
  member_answered_.notify_all();
}

}  // namespace waybill::replication
