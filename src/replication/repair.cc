#include "replication/repair.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "replication/core/election.h"
#include "replication/membership.h"
#include "replication/methods.h"
#include "replication/protocol.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// A merge fails every time while the peers lack the same block, and may read most of their data.
constexpr Duration min_merge_delay = 1s;
constexpr int max_merge_delay_doublings = 9;

// Returns zero if `file_name` does not begin with an index.
LogIndex parse_first_index(std::string_view file_name) {
  LogIndex index = 0;
  return absl::SimpleAtoi(std::string(file_name.substr(0, file_name.find('.'))), &index) ? index
                                                                                         : 0;
}

// Returns the last entry of the earliest state that the log in `directory` continues. It is
// committed: the lost state was at or after it, and the log holds the rest. Its term is zero if
// unknown. Without a log, any state but an empty one will do.
//
// A condensed segment cannot be replayed, and so neither can the segments before it.
Result<EntryId> find_log_base(FileSystem& file_system, const std::string& directory) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  LogIndex last_condensed_index = 0;
  for (const std::string& name : names) {
    if (is_condensed_segment_name(name))
      last_condensed_index = std::max(last_condensed_index, parse_first_index(name));
  }
  for (const std::string& name : names) {
    const LogIndex first_index = parse_first_index(name);
    if (!is_segment_name(name) || first_index <= last_condensed_index) continue;
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(fmt::format("{}/{}", directory, name),
                                                            OpenMode::read_only));
    ASSIGN_OR_RETURN(const std::string bytes, file->read_at(0, segment_header_bytes));
    const Result<SegmentHeader> header = decode_segment_header(bytes);
    const bool is_valid = header.ok() && header->previous.index == first_index - 1;
    return is_valid ? header->previous : EntryId{first_index - 1};
  }
  return EntryId{1};
}

// See Rebuild::set_replicated_entry. A primary holds every commit, and so does some peer while no
// other has lost its log.
std::optional<EntryId> find_replicated_entry(const std::vector<Result<MemberStatus>>& peers) {
  EntryId last_entry;
  bool has_every_log = true;
  for (const Result<MemberStatus>& status : peers) {
    has_every_log &= status.ok() && status->last_index() > 0;
    if (!status.ok()) continue;
    if (!status->primary_name().empty()) return std::nullopt;
    const EntryId entry{status->last_index(), Term{status->last_term()}};
    if (is_log_current(entry, last_entry)) last_entry = entry;
  }
  return has_every_log ? std::nullopt : std::optional(last_entry);
}

}  // namespace

Repair::Repair(MemberContext& context, Consensus& consensus, LogSet& logs, Applier& applier,
               Rebuild& rebuild)
    : context_(context),
      consensus_(consensus),
      logs_(logs),
      applier_(applier),
      rebuild_(rebuild),
      damaged_gauge_(context.runtime.get_metrics().get_gauge(
          "waybill_member_damaged", "1 while the member's stored data is damaged")),
      tasks_(context.runtime) {}

Task<Status> Repair::load_store() {
  Runtime& runtime = context_.runtime;
  while (true) {
    const Status loaded = co_await applier_.load_state();
    if (!loaded.ok() && loaded.error().code == ErrorCode::out_of_disk_space) {
      co_await sleep_for(runtime, context_.options.election_timeout);
      continue;
    }
    if (loaded.ok() || loaded.error().code != ErrorCode::corruption) co_return loaded;
    publish_damage(&loaded.error());
    // The replacement may be older than what the attempt has loaded.
    context_.applied_position = {};
    CO_ASSIGN_OR_RETURN(const EntryId log_base,
                        co_await run_in_background(runtime, ThreadPool::log,
                                                   [&file_system = runtime.get_file_system(),
                                                    directory = logs_.get_active_directory()] {
                                                     return find_log_base(file_system, directory);
                                                   }));
    co_await announce_commit(log_base);
    co_await copy_from_peer(log_base.index);
    co_await sleep_for(runtime, context_.options.election_timeout);
  }
}

// Without a primary, a peer that stores the entry cannot learn otherwise that it may apply it. A
// copy of an earlier state would cost this member its log, which may hold the only copy of a write.
Task<> Repair::announce_commit(EntryId entry) {
  TermEnd request;
  request.set_index(entry.index);
  request.set_term(to_underlying(entry.term));
  const Sources sources = co_await find_sources(0);
  for (const Source& source : sources.undamaged) {
    if (source.status.applied_index() >= entry.index) co_return;
    const MonotonicTime deadline =
        context_.runtime.get_deadline_after(context_.options.election_timeout);
    // The caller repeats it.
    std::ignore = co_await consensus_.get_control_client().call(announce_commit_method, source.peer,
                                                                request, deadline);
  }
}

void Repair::start() {
  tasks_.spawn_inline(watch_damage());
  tasks_.spawn(run_repairs());
  tasks_.spawn(rebuild_.remove_abandoned_files());
}

void Repair::observe_members(const ReplicaSet& members) {
  if (members.version() > reported_set_.version()) reported_set_ = members;
}

void Repair::expire_last_copy() {
  if (consensus_.get_core().get_members().version() != peers_version_) {
    context_.store.set_is_last_copy(false);
  }
}

const Error* Repair::find_damage() const {
  const Error* failure = applier_.find_failure();
  return failure != nullptr ? failure : context_.store.find_damage();
}

void Repair::publish_damage(const Error* damage) {
  context_.damage = damage != nullptr ? std::optional(*damage) : std::nullopt;
  if (damage == nullptr) {
    context_.store.set_is_last_copy(false);
    merge_count_ = 0;
    next_merge_time_ = MonotonicTime::min();
  }
  damaged_gauge_.set_value(damage != nullptr ? 1 : 0);
}

Task<> Repair::watch_damage() {
  while (true) {
    publish_damage(find_damage());
    // The applier does not notify when it resumes.
    co_await context_.store.get_damage_condition().wait(
        context_.damage
            ? context_.runtime.get_deadline_after(context_.options.get_heartbeat_interval())
            : no_deadline);
  }
}

Task<> Repair::run_repairs() {
  while (true) {
    while (find_damage() == nullptr) co_await context_.store.get_damage_condition().wait();
    if (consensus_.is_primary()) {
      co_await check_primary();
    } else {
      // The checkpoint must include an entry that fails to apply on undamaged files.
      const bool needs_next_entry = context_.store.find_damage() == nullptr;
      co_await copy_from_peer(context_.applied_position.index + (needs_next_entry ? 1 : 0));
    }
    co_await sleep_for(context_.runtime, context_.options.election_timeout);
  }
}

Task<> Repair::check_primary() {
  if (applier_.find_failure() == nullptr) {
    // Tells the Store whether it has the last copy.
    co_await find_sources(0);
    co_return;
  }
  // The followers first get this member's log, without which none of them could be elected.
  co_await sleep_for(context_.runtime, context_.options.election_timeout);
  if (consensus_.is_primary() && applier_.find_failure() != nullptr) {
    consensus_.run_step([](Core& core) { core.step_down(); });
  }
}

Task<> Repair::copy_from_peer(LogIndex minimum_index) {
  if (context_.runtime.get_monotonic_time() < next_copy_time_) co_return;
  const auto [sources, damaged_peers, replicated_entry] = co_await find_sources(minimum_index);
  rebuild_.set_replicated_entry(replicated_entry);
  const bool is_needed = !context_.is_started || find_damage() != nullptr;
  if (!is_needed || consensus_.is_primary()) co_return;
  if (sources.empty()) co_return co_await merge_damaged_peers(damaged_peers, minimum_index);
  rebuild_.start_repair(sources[attempt_count_++ % sources.size()].peer, minimum_index);
  co_await rebuild_.wait_until_idle();
  // Each copy costs its source a write-back, so failing ones are not repeated at once.
  const bool has_tried_all = attempt_count_ % sources.size() == 0;
  if (has_tried_all && find_damage() != nullptr) {
    next_copy_time_ = context_.runtime.get_deadline_after(context_.options.checkpoint_timeout / 2);
  }
}

Task<> Repair::merge_damaged_peers(std::vector<DamagedPeer> peers, LogIndex minimum_index) {
  Runtime& runtime = context_.runtime;
  const std::size_t source_count =
      peers.size() + (SnapshotMerge::can_read_own_store(context_) ? 1 : 0);
  if (source_count < 2 || runtime.get_monotonic_time() < next_merge_time_) co_return;
  rebuild_.start_merge(std::move(peers), minimum_index);
  co_await rebuild_.wait_until_idle();
  if (find_damage() == nullptr) co_return;
  // Two members that merge at once refuse each other, so the delay is random.
  const Duration delay =
      min_merge_delay * (1 << std::min(merge_count_++, max_merge_delay_doublings));
  next_merge_time_ = runtime.get_deadline_after(runtime.generate_random_duration(delay, 2 * delay));
}

std::vector<rpc::Peer> Repair::list_peers() const {
  std::vector<rpc::Peer> peers;
  const ReplicaSet& members = consensus_.get_core().get_members();
  const bool is_outdated = !context_.is_started && reported_set_.version() > members.version();
  for (const Member& member : (is_outdated ? reported_set_ : members).members()) {
    if (member.name() != context_.name) peers.push_back(to_peer(member));
  }
  if (!context_.is_started && observed_primary_ &&
      std::ranges::count(peers, observed_primary_->name, &rpc::Peer::name) == 0) {
    peers.push_back(*observed_primary_);
  }
  return peers;
}

Task<Repair::Sources> Repair::find_sources(LogIndex minimum_index) {
  const std::vector<rpc::Peer> peers = list_peers();
  const std::uint64_t version = consensus_.get_core().get_members().version();
  const Empty request;
  const MonotonicTime deadline = context_.runtime.get_deadline_after(ClientOptions().probe_timeout);
  std::vector<Task<Result<MemberStatus>>> calls;
  calls.reserve(peers.size());
  for (const rpc::Peer& peer : peers) {
    calls.push_back(
        consensus_.get_control_client().call(get_status_method, peer, request, deadline));
  }
  const auto replies = co_await when_all(context_.runtime, std::move(calls));
  context_.store.set_is_last_copy(std::ranges::all_of(
      replies, [](const auto& status) { return status.ok() && !status->damage().empty(); }));
  peers_version_ = version;
  expire_last_copy();
  Sources sources{.replicated_entry = find_replicated_entry(replies)};
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const Result<MemberStatus>& status = replies[index];
    if (!status.ok()) continue;
    observe_members(status->replica_set());
    if (status->state() == "rebuilding" || status->applied_index() < minimum_index) continue;
    if (status->damage().empty()) {
      sources.undamaged.push_back({peers[index], *status});
    } else {
      sources.damaged.push_back({peers[index], *status});
    }
  }
  // A copy loads its source, so a follower is tried first.
  std::ranges::stable_partition(
      sources.undamaged, [](const Source& source) { return source.status.state() != "primary"; });
  co_return sources;
}

}  // namespace waybill::replication
