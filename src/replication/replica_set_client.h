#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "replication/administration.pb.h"
#include "replication/entry.h"
#include "replication/options.h"
#include "rpc/client.h"
#include "runtime/task_group.h"

namespace waybill::replication {

// Requests that a replica set can fail to serve independently of one another.
enum class RequestKind : std::uint8_t {
  read,
  write,
  // A read that a follower may serve.
  follower_read,
};
inline constexpr std::array request_kinds = {RequestKind::read, RequestKind::write,
                                             RequestKind::follower_read};

// Sends requests to the right member of one replica set. It finds the primary on demand, learns
// membership changes from the members, and sends nothing while it has no calls, unless
// follow_members was called.
//
// It must outlive its calls, and `request` must stay valid until the call's task completes. Every
// call fails with `timeout` at its deadline, or earlier with `unavailable` if no member answers,
// or with wrong_peer if all of them belong to another cluster or to a set with another identifier.
// Errors other than role refusals and transport failures are the handler's and pass through.
class ReplicaSetClient {
  struct MemberState;
  using MemberPointer = std::shared_ptr<MemberState>;

  // A request that has been sent to one member.
  struct Attempt : ListHook<> {
    Attempt(Runtime& runtime, google::protobuf::MessageLite& reply) : pending(runtime, reply) {}

    rpc::Client::PendingCall pending;
    MemberPointer member;
    // primary_term_ when it was sent.
    Term term{};
    MonotonicTime start_time;
  };

 public:
  // The members that a call tries; see the call_ method of the same name.
  enum class Policy : std::uint8_t { primary, primary_idempotent, follower, any_member, nearest };

  struct CallOptions {
    Policy policy = Policy::primary;
    rpc::Admission admission;
    MonotonicTime deadline;
    // See call_primary.
    MonotonicTime search_deadline = no_deadline;
    // Unless null, a read tries only the members of these failure domains, in this order. The empty
    // name stands for all. With Policy::any_member, the primary follows in any domain.
    const std::vector<std::string>* domains = nullptr;
  };

  // A request and its reply, without their types. Destroying it cancels the request.
  struct Call {
    rpc::MethodDescriptor method;
    const google::protobuf::MessageLite& request;
    google::protobuf::MessageLite& reply;
    CallOptions options;
    rpc::ReplyReader* reply_reader = nullptr;
    std::optional<Attempt> attempt;
  };

  ReplicaSetClient(Runtime& runtime, rpc::Client& client, ReplicaSet replica_set,
                   ClientOptions options = {});

  // Calls the primary, and repeats the call only while it is certain not to have been applied. If
  // another primary is elected meanwhile, fails at once with not_primary and outcome_unknown.
  //
  // From `search_deadline` on, it only waits for the answer to a request that it has sent, for as
  // long as that connection and primary last.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_primary(rpc::Method<Request, Reply> method,
                                   const std::type_identity_t<Request>& request,
                                   MonotonicTime deadline,
                                   MonotonicTime search_deadline = no_deadline,
                                   rpc::Admission admission = {}) {
    return run_call(method, request, {Policy::primary, admission, deadline, search_deadline});
  }

  // For idempotent requests: also repeats after an unknown outcome. The final error keeps
  // outcome_unknown if any attempt had it.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_primary_idempotent(rpc::Method<Request, Reply> method,
                                              const std::type_identity_t<Request>& request,
                                              MonotonicTime deadline) {
    return run_call(method, request, {Policy::primary_idempotent, {}, deadline});
  }

  // For reads: tries each member that is not known to be the primary once, and returns the first
  // answer. It takes turns among those whose round trip is within 15 ms of the shortest. Fails with
  // follower_lagging if all refuse.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_follower(rpc::Method<Request, Reply> method,
                                    const std::type_identity_t<Request>& request,
                                    MonotonicTime deadline, rpc::Admission admission = {}) {
    return run_call(method, request, {Policy::follower, admission, deadline});
  }

  // As call_follower, but tries the primary last, and fails with the last member's error.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_any_member(rpc::Method<Request, Reply> method,
                                      const std::type_identity_t<Request>& request,
                                      MonotonicTime deadline, rpc::Admission admission = {}) {
    return run_call(method, request, {Policy::any_member, admission, deadline});
  }

  // As call_any_member, but treats the primary like a follower.
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_nearest_member(rpc::Method<Request, Reply> method,
                                          const std::type_identity_t<Request>& request,
                                          MonotonicTime deadline, rpc::Admission admission = {}) {
    return run_call(method, request, {Policy::nearest, admission, deadline});
  }

  // The steps of those methods, of which a prompt answer needs no coroutine:
  //
  //   if (client.start_call(call)) co_await
  //   call.attempt->pending.finished.wait(get_check_time(call)); if (!client.accept_answer(call))
  //   status = co_await client.finish_call(call);
  //
  // start_call returns true if it has sent the request, which requires a known member to send it
  // to.
  bool start_call(Call& call);
  // The wait for that request may end at any time, but must end by this one.
  MonotonicTime get_check_time(const Call& call) const {
    return std::min(call.options.deadline, get_check_time(*call.attempt, true));
  }
  // Returns true if the call has succeeded.
  bool accept_answer(const Call& call) const;
  Task<Status> finish_call(Call& call);
  // Adds the memory that start_call uses for the primary.
  void list_memory(PrefetchList& list) const;

  // True while a majority of the members answers this client's discovery requests, and no primary
  // does. Those members then elect another primary, or the silent one hands over to them.
  bool is_failing_over() const;

  // The share of `kind` that the primary, or else the least loaded follower, has lately stated that
  // it admits.
  std::uint8_t get_admitted_percent(RequestKind kind) const;
  // A request of `kind` without a cost of its own would have been served by now, had it been sent
  // at this time. It advances only with the checks and probes of the members.
  MonotonicTime get_progress_time(RequestKind kind) const {
    return progress_times_[static_cast<std::size_t>(kind)];
  }
  // Checks the members that serve `kind`, at a limited rate.
  void check_members(RequestKind kind);

  // The set has committed an entry of `time`. If it loses entries, it must not elect a primary
  // whose log ends earlier, so the questions for the primary carry the highest such time.
  void observe_commit_time(HybridTime time) { commit_time_ = std::max(commit_time_, time); }
  CommitEvidence get_commit_evidence() const;
  // Zero until a member has named its primary.
  Term get_primary_term() const { return primary_term_; }
  // The newest membership that this client has learned.
  const ReplicaSet& get_replica_set() const { return replica_set_; }
  // Adopts `replica_set` if its version is higher.
  void update_replica_set(const ReplicaSet& replica_set);
  // Keeps one request open at each member from now on, which answers when the membership changes.
  // For a long-lived client of a set whose members no catalog lists.
  void follow_members();
  // Requires follow_members. The last membership from a time when the set had a primary, unless no
  // member answers now.
  std::optional<ReplicaSet> find_live_members() const;
  // Asks the seed_addresses for the members. That also happens in the background, at the start and
  // while most members do not answer.
  Task<> ask_seeds();
  // From now on, only the set with this identifier answers. No effect if it is zero.
  void expect_set_id(std::uint64_t set_id);

 private:
  struct MemberState {
    // Every call uses the fields down to admitted_percent_expiry.
    // That of `peer`, or null until it is needed.
    rpc::Client::ConnectionHandle connection = nullptr;
    // The attempts sent since a call last abandoned this member as a former primary.
    IntrusiveList<Attempt> attempts;
    // When it last answered a call that was older than half of discovery_delay.
    MonotonicTime late_answer_time = MonotonicTime::min();
    // When it last answered a check or a probe, as a healthy primary if it is primary_.
    MonotonicTime confirmation_time = MonotonicTime::min();
    // How long its last check took, lowered by the calls that it has answered sooner since.
    Duration response_delay{};
    // As its last answer stated it.
    std::uint8_t admitted_percent = rpc::all_percent;
    MonotonicTime admitted_percent_expiry;

    rpc::Peer peer;
    bool is_probing = false;
    bool is_polling = false;
    bool has_failed_poll = false;
    bool is_checking = false;
    // When a discovery request last failed, unless one has succeeded since.
    std::optional<MonotonicTime> unreachable_time;
    // The error of that request.
    Error failure;
    // When the first discovery request since its last answer to one was sent.
    MonotonicTime silent_since = no_deadline;
    // Of the last probe that it answered.
    Duration probe_duration{};
    // When it last answered a discovery request.
    MonotonicTime discovery_answer_time = MonotonicTime::min();
    MonotonicTime check_start_time = MonotonicTime::min();
    // Follower reads try other members first until then.
    MonotonicTime avoid_until{};
    // The shorter of the last two check_member calls, which reads repeat after round_trip_expiry.
    std::optional<Duration> round_trip;
    std::optional<Duration> last_round_trip;
    // From the catalog, or else the host of the address.
    std::string failure_domain;
    MonotonicTime round_trip_expiry = MonotonicTime::min();
  };

  // A call that waits for discovery. The members are probed while any exists.
  struct Watcher : ListHook<> {
    explicit Watcher(Condition& condition) : changed(condition) {}
    Condition& changed;
  };

  template <typename Request, typename Reply>
  Task<Result<Reply>> run_call(rpc::Method<Request, Reply> method, const Request& request,
                               CallOptions options) {
    Reply reply;
    Call call{method, request, reply, options};
    if (start_call(call)) co_await call.attempt->pending.finished.wait(get_check_time(call));
    if (!accept_answer(call)) CO_RETURN_IF_ERROR(co_await finish_call(call));
    co_return std::move(reply);
  }

  rpc::Client::PendingCall& start_attempt(Call& call, MemberPointer member);
  // When to check the member if `attempt` has no answer by then. One that answers other late calls
  // is only busy, and questions would add to its load.
  MonotonicTime get_check_time(const Attempt& attempt, bool requires_primary) const;
  void record_answer(const Attempt& attempt) const;
  Task<Status> call_until_answered(Call& call, MonotonicTime deadline, bool is_idempotent);
  Task<Status> call_each_member(Call& call, Policy policy);
  // Returns the one of `untried` that a read should try next, or null. The known primary is a
  // choice only with `allows_primary`.
  MemberPointer select_member(const std::vector<MemberPointer>& untried, const CallOptions& options,
                              bool allows_primary);
  Task<Status> finish_attempt(Attempt& attempt, bool requires_primary);
  // Fails if discovery shows that no answer to `attempt` can be expected.
  Status check_awaitable(const Attempt& attempt, bool requires_primary);
  Task<Status> discover_primary(MonotonicTime deadline);
  Task<> probe_member(MemberPointer member);
  Task<> poll_member(MemberPointer member);
  Task<> follow_seeds();
  Task<> ask_seed(rpc::Peer seed, MonotonicTime deadline);
  void connect_next_follower();
  bool is_check_due(const MemberState& member, MonotonicTime now) const;
  void start_check(const MemberPointer& member);
  // Sends one question, which the member answers at once and ahead of its queued requests.
  Task<> check_member(MemberPointer member);
  // `start_time` is when the question was sent.
  void observe_health(const MemberPointer& member, const FindPrimaryReply& reply,
                      MonotonicTime start_time);

  void start_watching(Watcher& watcher);
  void start_probes();
  // How long `member` may leave a probe unanswered before the other members are told.
  Duration get_silence_timeout(const MemberState& member, Duration other_probe_duration) const;
  // When `member` last answered a late call or a check, or reported that it is reading a large one.
  MonotonicTime get_activity_time(const MemberState& member) const;
  void notify_watchers();
  void adopt_members(ReplicaSet replica_set);
  void observe_reply(const MemberState& sender, const FindPrimaryReply& reply);
  void observe_refusal(const MemberState& sender, const Error& error);
  MemberPointer find_member(const std::string& name) const;
  Status check_any_reachable(MonotonicTime since) const;
  // Adds why a member did not answer discovery. Returns wrong_peer instead if all of them did so.
  Error add_cause(Error error) const;

  // Every call uses the fields down to options_.
  Runtime& runtime_;
  // Null after it failed. While primary_term_ is zero it is only a guess.
  MemberPointer primary_;
  Term primary_term_{};
  HybridTime commit_time_{};
  std::size_t next_follower_index_;
  // Starts at a random value, so that the clients of one set do not all connect at once.
  std::size_t attempts_until_connect_;
  ClientOptions options_;
  rpc::Client& client_;
  ReplicaSet replica_set_;
  std::vector<MemberPointer> members_;
  bool follows_members_ = false;
  bool has_seed_answer_ = false;
  // See FindPrimaryRequest::known_members.
  std::optional<ReplicaSet> known_members_;
  std::array<MonotonicTime, request_kinds.size()> progress_times_{};
  std::size_t next_connect_index_ = 0;
  IntrusiveList<Watcher> watchers_;
  TaskGroup probes_;
};

}  // namespace waybill::replication
