#include "replication/shipping/entry_sender.h"

namespace waybill::replication {

EntrySender::EntrySender(MemberContext& context, Consensus& consensus, std::shared_ptr<Log> log,
                         const GroupCommit& group_commit, RecordRuns& runs,
                         std::string follower_name)
    : context_(context),
      consensus_(consensus),
      log_(std::move(log)),
      group_commit_(group_commit),
      runs_(runs),
      follower_name_(std::move(follower_name)),
      reply_due_(context.runtime) {
  const Member* follower = find_member(consensus.get_core().get_members(), follower_name_);
  is_non_voting_ = follower != nullptr && follower->is_non_voting();
}

Task<Result<rpc::SharedReply<PullReply>>> EntrySender::serve_pull(const PullRequest& request) {
  CO_RETURN_IF_ERROR(join_session(request));
  const Session session = session_;
  if (request.has_echoed_time_ns()) {
    round_trip_ = context_.runtime.get_monotonic_time().time_since_epoch() -
                  Duration(request.echoed_time_ns());
  }
  while (!is_reply_due()) {
    co_await reply_due_.wait();
    CO_RETURN_IF_ERROR(check_session(session));
  }
  if (entries_.empty() && has_released_entries() && find_next_run() == nullptr) {
    co_await read_entries();
    CO_RETURN_IF_ERROR(check_session(session));
  }
  rpc::SharedReply<PullReply> reply = build_reply();
  // The turn's budget covers the sending too, so that a whole window does not leave in one turn.
  if (!reply.fields.empty())
    should_yield(context_.runtime, count_work_units(reply.fields.front().get_size()));
  wake_pull();
  co_return reply;
}

void EntrySender::wake_pull() {
  if (is_reply_due()) reply_due_.notify_one();
}

void EntrySender::close(Error error) {
  closing_error_ = std::move(error);
  reply_due_.notify_all();
}

Status EntrySender::check_session(Session session) const {
  if (closing_error_) return *closing_error_;
  if (session == session_) return {};
  return make_error(ErrorCode::cancelled, "pull session {} is not current", session.id);
}

Status EntrySender::join_session(const PullRequest& request) {
  const Session session{request.report().process_id(), request.session_id()};
  const bool is_newer = session.process_id != session_.process_id || session.id > session_.id;
  if (!is_newer || request.term_ends().empty()) return check_session(session);
  std::vector<EntryId> term_ends;
  for (const TermEnd& end : request.term_ends()) {
    term_ends.push_back({end.index(), Term{end.term()}});
  }
  const TermIndex& term_index = log_->get_term_index();
  const std::optional<LogIndex> index = term_index.find_last_match(term_ends);
  session_ = session;
  is_position_due_ = true;
  sent_entry_ =
      index ? std::optional(EntryId{*index, *term_index.find_term(*index)}) : std::nullopt;
  sent_record_bytes_ = index && *index + 1 == request.partial_index() ? request.partial_bytes() : 0;
  entries_.clear();
  reply_due_.notify_all();
  return {};
}

LogIndex EntrySender::limit_index(LogIndex index) const {
  return is_non_voting_ ? std::min(index, consensus_.get_core().get_commit_index()) : index;
}

bool EntrySender::has_released_entries() const {
  return sent_entry_ && sent_entry_->index < limit_index(group_commit_.get_released_index());
}

bool EntrySender::is_reply_due() const {
  if (closing_error_ || is_reading_) return false;
  if (is_position_due_ || !entries_.empty()) return true;
  const Primary& primary = *consensus_.get_core().find_primary_role();
  const bool is_deferred = primary.has_two_voting_followers() && !primary.fastest_name.empty() &&
                           primary.fastest_name != follower_name_;
  return is_deferred
             ? sent_entry_ && sent_entry_->index < limit_index(group_commit_.get_deferred_index())
             : has_released_entries();
}

// Reads up to one window ahead.
Task<> EntrySender::read_entries() {
  const Options& options = context_.options;
  const Session session = session_;
  is_reading_ = true;
  Result<std::vector<EntryPointer>> entries = co_await log_->read_entries(
      sent_entry_->index + 1, limit_index(group_commit_.get_released_index()),
      options.pull_window * options.fragment_bytes);
  is_reading_ = false;
  if (!check_session(session).ok()) co_return wake_pull();
  if (entries.ok()) {
    entries_.assign(std::make_move_iterator(entries->begin()),
                    std::make_move_iterator(entries->end()));
    co_return;
  }
  // The follower then copies the store, which does not depend on the damaged segment.
  if (entries.error().code != ErrorCode::log_trimmed) {
    WAYBILL_LOG(context_.runtime, error, "log_unreadable", "{}", entries.error().to_string());
  }
  sent_entry_.reset();
}

void EntrySender::add_slice(rpc::SharedReply<PullReply>& reply) {
  const Entry& entry = *entries_.front();
  const std::uint64_t record_bytes = get_record_size(entry);
  // The follower chose the first offset.
  const std::uint64_t begin = sent_record_bytes_ < record_bytes ? sent_record_bytes_ : 0;
  const std::uint64_t end = std::min(begin + context_.options.fragment_bytes, record_bytes);
  reply.message.set_slice_offset(begin);
  reply.message.set_sliced_record_bytes(record_bytes);
  reply.add_field(PullReply::kRecordsFieldNumber)
      .add_part(encode_record_slice(entry, network_salt, begin, end));
  sent_record_bytes_ = end;
  if (end < record_bytes) return;
  sent_record_bytes_ = 0;
  sent_entry_ = to_entry_id(entry.position);
  entries_.pop_front();
}

const RecordRuns::Run* EntrySender::find_next_run() const {
  const RecordRuns::Run* run = entries_.empty() ? runs_.find_run(sent_entry_->index + 1) : nullptr;
  return run != nullptr && limit_index(run->last_entry.index) == run->last_entry.index ? run
                                                                                       : nullptr;
}

void EntrySender::add_run(rpc::SharedField& field, const RecordRuns::Run& run) {
  field.parts.push_back(run.records);
  sent_entry_ = run.last_entry;
  sent_record_bytes_ = 0;
}

void EntrySender::add_encoded_runs(rpc::SharedField& field) {
  WAYBILL_PROBE(context_.runtime, "encoded_records_reused");
  std::uint64_t total_bytes = 0;
  while (const RecordRuns::Run* run = find_next_run()) {
    total_bytes += run->records->size();
    if (total_bytes > context_.options.fragment_bytes) return;
    add_run(field, *run);
  }
}

RecordRuns::Run EntrySender::encode_run() {
  std::size_t entry_count = 0;
  std::uint64_t total_bytes = 0;
  for (const EntryPointer& entry : entries_) {
    if (total_bytes + get_record_size(*entry) > context_.options.fragment_bytes) break;
    total_bytes += get_record_size(*entry);
    ++entry_count;
  }
  RecordRuns::Run run{entries_.front()->position.index,
                      to_entry_id(entries_[entry_count - 1]->position)};
  std::string records;
  records.reserve(total_bytes);
  for (; entry_count > 0; --entry_count, entries_.pop_front()) {
    append_record(records, *entries_.front(), network_salt);
  }
  run.records = std::make_shared<const std::string>(std::move(records));
  runs_.add_run(run);
  return run;
}

void EntrySender::compress_records(rpc::SharedReply<PullReply>& reply) {
  std::string records;
  for (const SharedBytes& part : reply.fields.front().parts) records += *part;
  std::optional<std::string> frame = compressor_.compress_records(records);
  if (!frame) return;
  WAYBILL_PROBE(context_.runtime, "fragment_compressed");
  reply.fields.clear();
  reply.message.set_records(*std::move(frame));
  reply.message.set_is_compressed(true);
}

rpc::SharedReply<PullReply> EntrySender::build_reply() {
  rpc::SharedReply<PullReply> reply;
  is_position_due_ = false;
  *reply.message.mutable_notice() =
      consensus_.run_step([this](Core& core) { return core.make_notice(follower_name_); });
  reply.message.set_send_time_ns(context_.runtime.get_monotonic_time().time_since_epoch().count());
  reply.message.set_is_log_trimmed(!sent_entry_);
  if (!sent_entry_) return reply;
  reply.message.set_previous_index(sent_entry_->index);
  reply.message.set_previous_term(to_underlying(sent_entry_->term));
  if (entries_.empty()) {
    if (find_next_run() == nullptr) return reply;
    add_encoded_runs(reply.add_field(PullReply::kRecordsFieldNumber));
  } else if (get_record_size(*entries_.front()) > context_.options.fragment_bytes) {
    add_slice(reply);
  } else {
    add_run(reply.add_field(PullReply::kRecordsFieldNumber), encode_run());
  }
  if (round_trip_ >= context_.options.compression_round_trip) compress_records(reply);
  return reply;
}

}  // namespace waybill::replication
