#include "config/operations/session_marks.h"

#include <algorithm>
#include <set>

#include "config/catalog/catalog_storage.h"
#include "config/commands/collection_plans.h"
#include "config/commands/rename_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "messages/shard_methods.h"

namespace waybill::config {

namespace shard_methods = messages::shard_methods;
using messages::AbsentWriteReply;

namespace {

messages::SessionMark describe_mark(const MarkRecord& stored, std::int64_t now_ms) {
  messages::SessionMark mark;
  mark.set_session(stored.session());
  mark.set_transaction_number(stored.transaction_number());
  mark.set_age_ms(std::max<std::int64_t>(now_ms - stored.write_time_ms(), 0));
  return mark;
}

}  // namespace

std::vector<UncollectedMarks> SessionMarks::find_uncollected_marks(
    std::string_view collection) const {
  std::vector<UncollectedMarks> sources;
  for (const UncollectedMarks& source : context_.catalog.cluster.uncollected_marks()) {
    if (source.collection() == collection) sources.push_back(source);
  }
  return sources;
}

Task<Status> SessionMarks::collect_marks(UncollectedMarks source) {
  std::vector<Task<Status>> reads;
  for (const std::uint32_t id : source.shard_ids()) {
    reads.push_back(collect_shard_marks(source, ShardId{id}));
  }
  const std::vector<Status> results = co_await when_all(context_.runtime, std::move(reads));
  for (const Status& status : results) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> SessionMarks::collect_shard_marks(const UncollectedMarks& source, ShardId shard) {
  messages::ReadMarksRequest request;
  request.set_incarnation(source.incarnation());
  do {
    CO_ASSIGN_OR_RETURN(
        const messages::ReadMarksReply reply,
        co_await context_.shards.call_with_limit(shard, shard_methods::read_marks, request));
    if (!reply.marks().empty()) {
      CO_RETURN_IF_ERROR(co_await store_higher_marks(source.collection(), reply));
    }
    request.set_resume_key(reply.resume_key());
  } while (!request.resume_key().empty());
  co_return Status();
}

Task<Status> SessionMarks::store_higher_marks(const std::string& collection,
                                              const messages::ReadMarksReply& reply) {
  std::vector<std::string> keys;
  for (const messages::SessionMark& mark : reply.marks()) {
    keys.push_back(make_mark_key(collection, mark.session()));
  }
  CO_ASSIGN_OR_RETURN(const storage::Store::Pin pin,
                      co_await context_.log.get_store().pin_keys(std::move(keys)));
  co_await commits_.commit_edit([&](CatalogChange& change) {
    // These must be compared with the stored result of the other edit.
    if (std::ranges::count(change.marks(), collection, &MarkRecord::collection) > 0 ||
        std::cmp_greater_equal(change.marks_size(), context_.options.mark_chunk_size)) {
      return false;
    }
    const std::int64_t now_ms = context_.log.get_logged_time_ms();
    for (const messages::SessionMark& mark : reply.marks()) {
      const std::optional<MarkRecord> stored = find_stored_mark(collection, mark.session());
      if (stored && stored->transaction_number() >= mark.transaction_number()) continue;
      MarkRecord& record = *change.add_marks();
      record.set_collection(collection);
      record.set_session(mark.session());
      record.set_transaction_number(mark.transaction_number());
      record.set_write_time_ms(now_ms - static_cast<std::int64_t>(mark.age_ms()));
    }
    if (!change.marks().empty() && !change.has_cluster()) add_cluster_record(change);
    return true;
  });
  co_return Status();
}

Task<Result<messages::ReadMarksReply>> SessionMarks::read_chunk(storage::RangeReader& reader) {
  CO_ASSIGN_OR_RETURN(const std::vector<MarkRecord> chunk, co_await read_marks(reader));
  messages::ReadMarksReply reply;
  const std::int64_t now_ms = context_.log.get_logged_time_ms();
  for (const MarkRecord& stored : chunk) *reply.add_marks() = describe_mark(stored, now_ms);
  if (!reader.is_complete()) reply.set_resume_key(reader.get_position());
  co_return reply;
}

Task<Status> SessionMarks::distribute_marks(std::string collection, IncarnationId incarnation,
                                            std::vector<ShardId> owners) {
  while (has_uncollected_marks(collection)) co_await context_.log.wait_for_change();
  storage::RangeReader reader =
      make_mark_reader(context_.log.get_store(), collection, context_.options.mark_chunk_size);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(messages::ReadMarksReply chunk, co_await read_chunk(reader));
    if (chunk.marks().empty()) continue;
    WAYBILL_PROBE(context_.runtime, "config_marks_inherited");
    messages::InheritMarksRequest request;
    request.set_incarnation(to_underlying(incarnation));
    request.mutable_marks()->Swap(chunk.mutable_marks());
    co_await context_.shards.call_each_until_answered(owners, shard_methods::inherit_marks,
                                                      request);
  }
  co_return Status();
}

Task<Result<SessionMarks::ShardAnswers>> SessionMarks::ask_shards(std::string collection,
                                                                  std::string session) {
  ShardAnswers answers;
  std::vector<Task<Result<messages::ReadMarksReply>>> calls;
  for (const UncollectedMarks& source : find_uncollected_marks(collection)) {
    WAYBILL_PROBE(context_.runtime, "config_uncollected_mark_read");
    answers.incarnations.push_back(source.incarnation());
    messages::ReadMarksRequest request;
    request.set_incarnation(source.incarnation());
    request.set_session(session);
    for (const std::uint32_t id : source.shard_ids()) {
      calls.push_back(context_.shards.call_shard(ShardId{id}, shard_methods::read_marks, request));
    }
  }
  for (const auto& reply : co_await when_all(context_.runtime, std::move(calls))) {
    if (!reply.ok()) {
      co_return make_error(ErrorCode::timeout, "a shard of the dropped {} did not answer: {}",
                           collection, reply.error().message);
    }
    for (const messages::SessionMark& mark : reply->marks()) {
      answers.highest_number = std::max(answers.highest_number, {mark.transaction_number()});
    }
  }
  co_return answers;
}

Task<Result<storage::Store::Pin>> SessionMarks::pin_mark(std::string_view collection,
                                                         std::string_view session) {
  return context_.log.get_store().pin_keys({make_mark_key(collection, session)});
}

std::optional<MarkRecord> SessionMarks::find_stored_mark(std::string_view collection,
                                                         std::string_view session) const {
  const storage::Value stored =
      context_.log.get_store().get_cached(make_mark_key(collection, session)).value();
  MarkRecord mark;
  if (!stored || !mark.ParseFromString(*stored)) return std::nullopt;
  return mark;
}

Task<Result<messages::ReadMarksReply>> SessionMarks::read_inherited_marks(
    const messages::ReadInheritedMarksRequest& request, MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
  const std::string& name = request.name();
  if (request.incarnation() != 0 &&
      context_.catalog.find_collection(name, IncarnationId{request.incarnation()}) == nullptr) {
    co_return make_error(ErrorCode::namespace_not_found, "{} was dropped or renamed", name);
  }
  if (request.session().empty()) {
    if (has_uncollected_marks(name)) {
      co_return make_error(ErrorCode::conflicting_operation_in_progress,
                           "the session marks of the dropped {} are being collected", name);
    }
    storage::RangeReader reader = make_mark_reader(
        context_.log.get_store(), name, context_.options.mark_chunk_size, request.resume_key());
    co_return co_await read_chunk(reader);
  }
  CO_ASSIGN_OR_RETURN(ShardAnswers answers, co_await ask_shards(name, request.session()));
  // A successor may have stored the marks that the shards no longer have.
  CO_RETURN_IF_ERROR(co_await context_.log.prepare_linearizable_read(deadline));
  CO_ASSIGN_OR_RETURN(const storage::Store::Pin pin, co_await pin_mark(name, request.session()));
  if (const std::optional<MarkRecord> stored = find_stored_mark(name, request.session())) {
    answers.highest_number = std::max(answers.highest_number, {stored->transaction_number()});
  }
  messages::ReadMarksReply reply;
  if (answers.highest_number) reply.add_marks()->set_transaction_number(*answers.highest_number);
  co_return reply;
}

Task<Result<messages::AbsentWriteReply>> SessionMarks::record_absent_write(
    const messages::AbsentWriteRequest& request, MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
  CO_ASSIGN_OR_RETURN(ShardAnswers answers, co_await ask_shards(request.name(), request.session()));
  CO_ASSIGN_OR_RETURN(storage::Store::Pin pin,
                      co_await pin_mark(request.name(), request.session()));
  const auto write = std::make_shared<AbsentWrite>(
      AbsentWrite{request, std::move(answers), std::move(pin), Condition(context_.runtime)});
  while (!write->outcome || is_deferral(*write->outcome)) {
    CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
    if (const Status status = require_settled_name(request.name()); !status.ok()) {
      const bool has_changed = co_await context_.log.wait_for_change(deadline);
      if (!has_changed) co_return status.error();
      continue;
    }
    absent_writes_.push_back(write);
    if (tasks_.get_task_count() == 0) tasks_.spawn(commit_absent_writes(), WorkClass::point);
    const bool has_finished = co_await write->finished.wait(deadline);
    if (!has_finished) {
      co_return make_error(ErrorCode::timeout,
                           "the config service has not logged that {} is missing", request.name());
    }
  }
  CO_RETURN_IF_ERROR(*write->outcome);
  AbsentWriteReply reply;
  reply.set_outcome(**write->outcome);
  co_return reply;
}

Status SessionMarks::require_settled_name(const std::string& name) const {
  const Collection* collection = context_.catalog.find_collection(name);
  if (collection == nullptr) return require_no_rename_to(context_.catalog, name);
  return collection->is_visible() ? Status() : require_active(*collection);
}

Task<> SessionMarks::commit_absent_writes() {
  while (!absent_writes_.empty()) {
    std::vector<std::shared_ptr<AbsentWrite>> batch;
    const Status status = co_await context_.log.commit_plan(no_deadline, [&]() -> Plan {
      CatalogChange change;
      std::set<std::string> keys;
      for (; !absent_writes_.empty() && batch.size() < context_.options.mark_chunk_size;
           absent_writes_.pop_front()) {
        const std::shared_ptr<AbsentWrite> write = absent_writes_.front().lock();
        if (!write) continue;
        // A session's second write must be compared with the stored mark of its first.
        if (!keys.insert(make_mark_key(write->request.name(), write->request.session())).second)
          break;
        batch.push_back(write);
        write->outcome = plan_absent_write(*write, change);
      }
      if (!change.marks().empty()) add_cluster_record(change);
      return change;
    });
    if (!status.ok()) {
      for (const auto& waiting : std::exchange(absent_writes_, {})) {
        if (auto write = waiting.lock()) batch.push_back(std::move(write));
      }
    }
    for (const std::shared_ptr<AbsentWrite>& write : batch) {
      if (!status.ok()) write->outcome = status.error();
      write->finished.notify_all();
    }
  }
}

Result<AbsentWriteReply::Outcome> SessionMarks::plan_absent_write(const AbsentWrite& write,
                                                                  CatalogChange& change) const {
  const messages::AbsentWriteRequest& request = write.request;
  const std::int64_t number = request.transaction_number();
  const std::optional<MarkRecord> stored = find_stored_mark(request.name(), request.session());
  // Every later incarnation inherits this mark, and so refuses the number.
  if (stored && stored->transaction_number() == number && stored->is_absent_write()) {
    return AbsentWriteReply::NO_MATCH;
  }
  RETURN_IF_ERROR(require_settled_name(request.name()));
  const bool has_later_drop = std::ranges::any_of(
      find_uncollected_marks(request.name()), [&](const UncollectedMarks& source) {
        return std::ranges::count(write.answers.incarnations, source.incarnation()) == 0;
      });
  if (context_.catalog.find_collection(request.name()) != nullptr || has_later_drop) {
    return AbsentWriteReply::COLLECTION_EXISTS;
  }
  if (write.answers.highest_number >= number ||
      (stored && stored->transaction_number() >= number)) {
    return AbsentWriteReply::ALREADY_USED;
  }
  MarkRecord& mark = *change.add_marks();
  mark.set_collection(request.name());
  mark.set_session(request.session());
  mark.set_transaction_number(number);
  mark.set_write_time_ms(context_.log.get_logged_time_ms());
  mark.set_is_absent_write(true);
  return AbsentWriteReply::NO_MATCH;
}

Task<> SessionMarks::run_copies() {
  const Catalog& catalog = context_.catalog;
  while (true) {
    if (catalog.cluster.copied_marks_version() == catalog.cluster.marks_version() ||
        catalog.shards.empty()) {
      co_await context_.log.wait_for_change();
      continue;
    }
    const std::uint64_t shards_version = catalog.cluster.shards_version();
    const std::vector<ShardId> shards = catalog.get_available_shards();
    // The next attempt may find a shard that is running.
    const ShardId shard = shards[context_.runtime.generate_random() % shards.size()];
    if (!context_.verifier.is_verified() || !(co_await copy_marks(shard)).ok()) {
      co_await sleep_for(context_.runtime, context_.options.shard_call_timeout);
      continue;
    }
    co_await context_.commit_until_done([&]() -> Plan {
      CatalogChange change;
      // Otherwise another shard may have been removed.
      if (catalog.cluster.shards_version() == shards_version)
        edit_cluster(catalog, change).set_copied_marks_version(catalog.cluster.marks_version());
      return change;
    });
  }
}

Task<Status> SessionMarks::copy_marks(ShardId shard) {
  storage::RangeReader reader =
      make_mark_reader(context_.log.get_store(), "", context_.options.mark_chunk_size);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(std::vector<MarkRecord> chunk, co_await read_marks(reader));
    // Such a write has had no effect that a retry could repeat.
    std::erase_if(chunk, [](const MarkRecord& mark) { return mark.is_absent_write(); });
    for (auto first = chunk.begin(); first != chunk.end();) {
      const auto last = std::find_if(first, chunk.end(), [&](const MarkRecord& mark) {
        return mark.collection() != first->collection();
      });
      CO_RETURN_IF_ERROR(co_await copy_collection_marks(shard, {first, last}));
      first = last;
    }
  }
  co_return Status();
}

Task<Status> SessionMarks::copy_collection_marks(ShardId shard, std::span<const MarkRecord> marks) {
  messages::InheritMarksRequest request;
  co_await context_.commit_until_done([&]() -> Plan {
    CatalogChange change;
    request.set_incarnation(
        allocate_incarnation(context_.catalog, context_.runtime.generate_hybrid_time(), change));
    return change;
  });
  const std::int64_t now_ms = context_.log.get_logged_time_ms();
  for (const MarkRecord& stored : marks) *request.add_marks() = describe_mark(stored, now_ms);
  CO_RETURN_IF_ERROR(
      co_await context_.shards.call_shard(shard, shard_methods::inherit_marks, request));
  messages::DropIncarnationRequest drop;
  drop.set_incarnation(request.incarnation());
  drop.set_former_name(marks.front().collection());
  CO_RETURN_IF_ERROR(
      co_await context_.shards.call_shard(shard, shard_methods::drop_incarnation, drop));
  co_return Status();
}

Task<> SessionMarks::run_expiry() {
  while (true) {
    co_await sleep_for(context_.runtime, context_.options.mark_expiry_interval);
    const Status status = co_await remove_expired_marks();
    if (!status.ok()) {
      WAYBILL_LOG(context_.runtime, warning, "mark_expiry_failed", "{}",
                  status.error().to_string());
    }
  }
}

Task<Status> SessionMarks::remove_expired_marks() {
  const std::int64_t oldest_time_ms =
      context_.log.get_logged_time_ms() - to_milliseconds(context_.options.mark_retention);
  std::uint64_t expected_version = context_.catalog.cluster.marks_version();
  storage::RangeReader reader =
      make_mark_reader(context_.log.get_store(), "", context_.options.mark_chunk_size);
  bool has_logged_time = false;
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<MarkRecord> chunk, co_await read_marks(reader));
    co_await yield(context_.runtime);
    CatalogChange change;
    for (const MarkRecord& stored : chunk) {
      if (stored.write_time_ms() < oldest_time_ms) *change.add_removed_marks() = stored;
    }
    // While marks exist, each pass logs the time once, so that they also age across failovers.
    if (change.removed_marks().empty() && (chunk.empty() || has_logged_time)) continue;
    bool is_snapshot_current = false;
    co_await context_.commit_until_done([&]() -> Plan {
      // A drop may have raised one of these marks since the snapshot.
      is_snapshot_current = context_.catalog.cluster.marks_version() == expected_version;
      if (!is_snapshot_current) return CatalogChange();
      CatalogChange removal = change;
      add_cluster_record(removal);
      return removal;
    });
    if (!is_snapshot_current) break;
    has_logged_time = true;
    ++expected_version;
  }
  co_return Status();
}

void SessionMarks::add_cluster_record(CatalogChange& change) const {
  ClusterRecord& cluster = edit_cluster(context_.catalog, change);
  cluster.set_logged_time_ms(context_.log.get_logged_time_ms());
  if (cluster.copied_marks_version() == cluster.marks_version())
    cluster.set_copied_marks_version(cluster.marks_version() + 1);
  cluster.set_marks_version(cluster.marks_version() + 1);
}

}  // namespace waybill::config
