#include "replication/shipping/entry_receiver.h"

#include <algorithm>

#include "replication/methods.h"

namespace waybill::replication {
namespace {

constexpr Duration status_timeout = 5s;
constexpr Duration save_retry_delay = 5s;

}  // namespace

EntryReceiver::EntryReceiver(MemberContext& context, Consensus& consensus, LogSet& logs,
                             Rebuild& rebuild, DiscardedEntries& discarded_entries,
                             rpc::Peer primary)
    : context_(context),
      consensus_(consensus),
      logs_(logs),
      rebuild_(rebuild),
      discarded_entries_(discarded_entries),
      primary_(std::move(primary)),
      term_(consensus.get_core().get_term()),
      heartbeat_arrived_(context.runtime),
      tasks_(context.runtime, WorkClass::control) {
  tasks_.spawn(run_sessions());
}

void EntryReceiver::handle_heartbeat(const Heartbeat& heartbeat) {
  has_failed_ = false;
  heartbeat_arrived_.notify_all();
  const LogIndex matched_index = consensus_.get_core().find_follower_role()->matched_index;
  const bool is_stalled =
      !std::exchange(has_received_fragment_, false) && matched_index < heartbeat.last_index();
  if (is_stalled && client_) {
    client_->verify_connection(primary_);
  }
}

// An empty log is the evidence of a lost disk, so a LossBound replaces it before the first pull.
// Only an admission gives that bound: a primary that no quorum supports may have been deposed.
Task<> EntryReceiver::record_empty_log() {
  const Core& core = consensus_.get_core();
  while (core.is_recovering() && logs_.get_active_log()->get_last_index() == 0) {
    const LogIndex admission_index = core.find_follower_role()->admission.index();
    if (admission_index > 0)
      co_return co_await consensus_.get_loss_bound().raise({admission_index, term_});
    co_await heartbeat_arrived_.wait();
  }
}

Task<Status> EntryReceiver::preserve_given_up_entries() {
  const LogPosition last = logs_.get_active_log()->get_last_position();
  if (last.index == 0 || !follows_recovery(last.term, term_)) co_return Status();
  const Empty request;
  const MonotonicTime deadline = context_.runtime.get_deadline_after(status_timeout);
  CO_ASSIGN_OR_RETURN(const MemberStatus primary,
                      co_await consensus_.get_control_client().call(get_status_method, primary_,
                                                                    request, deadline));
  if (Term{primary.term()} != term_ || primary.last_index() == 0) {
    co_return make_error(ErrorCode::not_primary, "{} has left term {}", primary_.name, term_);
  }
  const std::shared_ptr<Log> log = logs_.get_active_log();
  const std::optional<LogIndex> index =
      find_given_up_index(log->get_term_index(), primary.replica_set());
  if (!index) co_return Status();
  // A rebuild would replace the applied state, which no file of entries preserves.
  if (*index <= consensus_.get_core().get_commit_index()) {
    stop_diverged_member(*index);
    co_return make_error(ErrorCode::illegal_operation, "entry {} has been applied", *index);
  }
  const Result<std::size_t> saved = co_await discarded_entries_.save_entries(log, *index);
  if (saved.ok()) co_return Status();
  WAYBILL_LOG(context_.runtime, error, "entries_not_saved",
              "the member keeps the entries from {} that a recovery has given up, and does not "
              "follow {}: {}",
              *index, primary_.name, saved.error().message);
  co_await sleep_for(context_.runtime, save_retry_delay);
  co_return saved.error();
}

Task<> EntryReceiver::run_sessions() {
  Runtime& runtime = context_.runtime;
  co_await record_empty_log();
  while (true) {
    const Status preserved = co_await preserve_given_up_entries();
    if (preserved.ok()) break;
    co_await heartbeat_arrived_.wait();
  }
  while (true) {
    const MonotonicTime retry_time =
        runtime.get_deadline_after(context_.options.get_heartbeat_interval() / 2);
    ++session_id_;
    log_generation_ = logs_.get_generation();
    is_session_open_ = true;
    consensus_.bind_client(
        client_.emplace(runtime, consensus_.get_control_client().get_identity()));
    {
      TaskGroup session_tasks(runtime);
      session_tasks.spawn_inline(run_pulls(session_tasks, true));
      while (is_session_current()) co_await logs_.get_generation_condition().wait();
    }
    client_.reset();
    if (!has_failed_) continue;
    while (has_failed_) co_await heartbeat_arrived_.wait();
    co_await sleep_until(runtime, retry_time);
  }
}

bool EntryReceiver::is_session_current() const {
  return is_session_open_ && log_generation_ == logs_.get_generation();
}

void EntryReceiver::end_session() {
  is_session_open_ = false;
  logs_.get_generation_condition().notify_all();
}

Task<> EntryReceiver::run_pulls(TaskGroup& session_tasks, bool is_first) {
  // From this member's clock to the primary's, less the last fragment's time in transit.
  std::optional<std::int64_t> clock_offset_ns;
  while (is_session_current()) {
    PullRequest request = make_request(is_first);
    if (clock_offset_ns) request.set_echoed_time_ns(request.report().time_ns() + *clock_offset_ns);
    Result<PullReply> reply = co_await client_->call(pull_method, primary_, request, no_deadline);
    if (!is_session_current()) co_return;
    if (!reply.ok()) {
      WAYBILL_LOG(context_.runtime, debug, "pull_failed", "{}", reply.error().to_string());
      has_failed_ = true;
      end_session();
      if (reply.error().code == ErrorCode::unavailable) {
        consensus_.run_step([&](Core& core) { core.handle_stream_state(term_, false); });
      }
      co_return consensus_.handle_primary_error(term_, reply.error());
    }
    has_received_fragment_ = true;
    clock_offset_ns =
        reply->send_time_ns() - context_.runtime.get_monotonic_time().time_since_epoch().count();
    if (reply->is_log_trimmed()) {
      consensus_.run_step([&](Core& core) { core.handle_stream_state(term_, true); });
      rebuild_.start(primary_);
      co_return;
    }
    // The first fragment follows the last entry that both logs hold.
    if (is_first && reply->previous_index() < get_committed_index()) {
      stop_diverged_member(reply->previous_index() + 1);
      co_return end_session();
    }
    const std::optional<LogIndex> matched_index = accept_fragment(*reply);
    if (!matched_index) {
      WAYBILL_PROBE(context_.runtime, "pull_reply_out_of_order");
      co_return end_session();
    }
    consensus_.run_step(
        [&](Core& core) { core.handle_fragment(term_, *matched_index, reply->notice()); });
    // Entries from before this session are acknowledged as soon as they are durable, too.
    const bool should_sync = is_first || *matched_index > reply->previous_index();
    if (std::exchange(is_first, false)) {
      for (std::uint32_t count = 1; count < context_.options.pull_window; ++count) {
        session_tasks.spawn(run_pulls(session_tasks, false));
      }
    }
    co_await wait_for_sync(should_sync ? *matched_index : 0);
  }
}

// The slices of large records take no part of the window once they have arrived, so this also
// bounds the bytes that wait for the disk.
Task<> EntryReceiver::wait_for_sync(LogIndex index) {
  const auto is_waiting = [&] {
    const Log& log = logs_.get_pull_log();
    return log.get_durable_index() < index ||
           log.get_cache().get_bytes_after(log.get_durable_index()) >=
               context_.options.max_pending_bytes;
  };
  while (is_session_current() && is_waiting()) co_await logs_.get_sync_condition().wait();
  if (!consensus_.get_core().is_hard_state_durable())
    co_await consensus_.wait_for_hard_state_sync();
}

PullRequest EntryReceiver::make_request(bool starts_session) {
  PullRequest request;
  *request.mutable_report() = consensus_.run_step([](Core& core) { return core.make_report(); });
  request.set_session_id(session_id_);
  if (!starts_session) return request;
  for (const EntryId& id : logs_.get_pull_log().get_term_index().get_term_ends()) {
    TermEnd& end = *request.add_term_ends();
    end.set_index(id.index);
    end.set_term(to_underlying(id.term));
  }
  request.set_partial_index(partial_.index);
  request.set_partial_bytes(partial_.bytes.size());
  return request;
}

std::optional<LogIndex> EntryReceiver::accept_fragment(PullReply& reply) {
  if (reply.is_compressed()) {
    std::optional<std::string> records = decompressor_.decompress_records(reply.records());
    if (!records) return std::nullopt;
    reply.set_records(*std::move(records));
  }
  const TermIndex& term_index = logs_.get_pull_log().get_term_index();
  const EntryId previous{reply.previous_index(), Term{reply.previous_term()}};
  // Entries before the base are committed, so they equal the primary's.
  if (previous.index > term_index.get_base_index() && !term_index.contains(previous)) {
    return std::nullopt;
  }
  if (reply.sliced_record_bytes() == 0)
    return append_records(previous.index, std::move(*reply.mutable_records()));

  if (reply.slice_offset() == 0) {
    partial_ = {previous.index + 1};
    partial_.bytes.reserve(std::min<std::uint64_t>(reply.sliced_record_bytes(),
                                                   record_header_bytes + max_payload_bytes));
  }
  if (partial_.index != previous.index + 1 || partial_.bytes.size() != reply.slice_offset()) {
    return std::nullopt;
  }
  partial_.bytes.append(reply.records());
  if (partial_.bytes.size() < reply.sliced_record_bytes()) return previous.index;
  WAYBILL_PROBE(context_.runtime, "sliced_record_received");
  return append_records(previous.index, std::exchange(partial_, {}).bytes);
}

LogIndex EntryReceiver::get_committed_index() const {
  return std::max(logs_.get_pull_log().get_term_index().get_base_index(),
                  logs_.is_staging() ? 0 : consensus_.get_core().get_commit_index());
}

void EntryReceiver::stop_diverged_member(LogIndex index) {
  context_.runtime.stop_on_fatal_error(fmt::format(
      "the log of primary {} lacks the committed entry {}, which a recovery from a lost majority "
      "has given up; start this member with an empty data directory to adopt the primary's history",
      primary_.name, index));
  has_failed_ = true;
}

std::optional<LogIndex> EntryReceiver::append_records(LogIndex previous_index,
                                                      std::string records) {
  Log& log = logs_.get_pull_log();
  const TermIndex& term_index = log.get_term_index();
  const LogIndex committed_index = get_committed_index();
  LogIndex index = previous_index;
  bool affects_members = false;
  const auto block =
      std::make_shared<const EntryBlock>(std::move(records), 0, network_salt, index + 1);
  for (const Entry& entry : block->entries) {
    index = entry.position.index;
    if (index < term_index.get_base_index() || term_index.contains(to_entry_id(entry.position))) {
      continue;
    }
    if (index <= committed_index) {
      stop_diverged_member(index);
      return std::nullopt;
    }
    const bool is_conflict = index <= log.get_last_index();
    if (is_conflict) WAYBILL_PROBE(context_.runtime, "divergent_entries_truncated");
    affects_members |= is_conflict || entry.kind == EntryKind::membership;
    log.append_entry(EntryPointer(block, &entry));
  }
  // This step also lowers the marker before a truncation reaches the disk.
  if (affects_members) consensus_.refresh_members();
  if (log.get_durable_index() < log.get_last_index()) log.request_sync();
  return block->is_complete ? std::optional(index) : std::nullopt;
}

}  // namespace waybill::replication
