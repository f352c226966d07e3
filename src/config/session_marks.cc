#include "config/session_marks.h"

#include <algorithm>

#include "config/catalog_storage.h"
#include "config/rename_plans.h"
#include "messages/shard_methods.h"

namespace waybill::config {

namespace shard_methods = messages::shard_methods;

Task<Status> SessionMarks::collect_marks(std::string collection, messages::ReadMarksRequest request,
                                         std::vector<ShardId> shards) {
  MarksBySession marks;
  std::vector<Task<Status>> reads;
  reads.reserve(shards.size());
  for (const ShardId shard : shards) reads.push_back(merge_shard_marks(shard, request, marks));
  const std::vector<Status> results = co_await when_all(context_.runtime, std::move(reads));
  for (const Status& status : results) CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await remove_stored_marks(collection, marks));

  for (auto next = marks.begin(); next != marks.end();) {
    CatalogChange change;
    for (std::uint32_t count = 0; count < context_.options.mark_chunk_size && next != marks.end();
         ++count, ++next) {
      MarkRecord& record = *change.add_marks();
      record.set_collection(collection);
      record.set_session(next->first);
      record.set_transaction_number(next->second.transaction_number);
      record.set_write_time_ms(next->second.write_time_ms);
    }
    co_await context_.commit_until_done([&]() -> Plan { return add_cluster_record(change); });
  }
  co_return Status();
}

Task<Status> SessionMarks::merge_shard_marks(ShardId shard, messages::ReadMarksRequest request,
                                             MarksBySession& marks) {
  do {
    CO_ASSIGN_OR_RETURN(
        const messages::ReadMarksReply reply,
        co_await context_.shards.call_until_answered(shard, shard_methods::read_marks, request));
    const std::int64_t now_ms = context_.log.get_logged_time_ms();
    for (const messages::SessionMark& received : reply.marks()) {
      const Mark mark{received.transaction_number(),
                      now_ms - static_cast<std::int64_t>(received.age_ms())};
      Mark& highest = marks.try_emplace(received.session(), mark).first->second;
      if (mark.transaction_number > highest.transaction_number) highest = mark;
    }
    request.set_resume_key(reply.resume_key());
  } while (!request.resume_key().empty());
  co_return Status();
}

// Leaves in `marks` only those above the stored ones.
Task<Status> SessionMarks::remove_stored_marks(const std::string& collection,
                                               MarksBySession& marks) {
  storage::RangeReader reader =
      make_mark_reader(context_.log.get_store(), collection, context_.options.mark_chunk_size);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<MarkRecord> chunk, co_await read_marks(reader));
    for (const MarkRecord& stored : chunk) {
      const auto found = marks.find(stored.session());
      if (found != marks.end() && found->second.transaction_number <= stored.transaction_number()) {
        marks.erase(found);
      }
    }
    co_await yield(context_.runtime);
  }
  co_return Status();
}

Task<Status> SessionMarks::distribute_marks(std::string collection, IncarnationId incarnation,
                                            std::vector<ShardId> owners) {
  storage::RangeReader reader =
      make_mark_reader(context_.log.get_store(), collection, context_.options.mark_chunk_size);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(const std::vector<MarkRecord> chunk, co_await read_marks(reader));
    if (chunk.empty()) continue;
    WAYBILL_PROBE(context_.runtime, "config_marks_inherited");
    messages::InheritMarksRequest request;
    request.set_incarnation(to_underlying(incarnation));
    const std::int64_t now_ms = context_.log.get_logged_time_ms();
    for (const MarkRecord& stored : chunk) {
      messages::SessionMark& mark = *request.add_marks();
      mark.set_session(stored.session());
      mark.set_transaction_number(stored.transaction_number());
      mark.set_age_ms(std::max<std::int64_t>(now_ms - stored.write_time_ms(), 0));
    }
    co_await context_.shards.call_each_until_answered(owners, shard_methods::inherit_marks,
                                                      request);
  }
  co_return Status();
}

Task<Result<messages::AbsentWriteReply>> SessionMarks::record_absent_write(
    const messages::AbsentWriteRequest& request, MonotonicTime deadline) {
  std::vector<std::string> keys(1, make_mark_key(request.name(), request.session()));
  CO_ASSIGN_OR_RETURN(const storage::Store::Pin pin,
                      co_await context_.log.get_store().pin_keys(std::move(keys)));
  messages::AbsentWriteReply reply;
  CO_RETURN_IF_ERROR(co_await context_.log.commit_plan(
      deadline, [&] { return plan_absent_write(request, reply); }));
  co_return reply;
}

Plan SessionMarks::plan_absent_write(const messages::AbsentWriteRequest& request,
                                     messages::AbsentWriteReply& reply) const {
  CatalogChange change;
  if (const Collection* collection = context_.catalog.find_collection(request.name())) {
    if (!collection->is_visible()) RETURN_IF_ERROR(require_active(*collection));
    reply.set_outcome(messages::AbsentWriteReply::COLLECTION_EXISTS);
    return change;
  }
  RETURN_IF_ERROR(require_no_rename_to(context_.catalog, request.name()));
  MarkRecord mark;
  const storage::Value stored =
      context_.log.get_store().get_cached(make_mark_key(request.name(), request.session())).value();
  if (stored && mark.ParseFromString(*stored) &&
      mark.transaction_number() >= request.transaction_number()) {
    if (mark.transaction_number() > request.transaction_number() || !mark.is_absent_write()) {
      reply.set_outcome(messages::AbsentWriteReply::ALREADY_USED);
    }
    return change;
  }
  mark.set_collection(request.name());
  mark.set_session(request.session());
  mark.set_transaction_number(request.transaction_number());
  mark.set_write_time_ms(context_.log.get_logged_time_ms());
  mark.set_is_absent_write(true);
  *change.add_marks() = std::move(mark);
  return add_cluster_record(std::move(change));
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
      return is_snapshot_current ? add_cluster_record(change) : CatalogChange();
    });
    if (!is_snapshot_current) break;
    has_logged_time = true;
    ++expected_version;
  }
  co_return Status();
}

CatalogChange SessionMarks::add_cluster_record(CatalogChange change) const {
  ClusterRecord& cluster = edit_cluster(context_.catalog, change);
  cluster.set_logged_time_ms(context_.log.get_logged_time_ms());
  cluster.set_marks_version(cluster.marks_version() + 1);
  return change;
}

}  // namespace waybill::config
