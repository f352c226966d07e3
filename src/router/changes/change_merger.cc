#include "router/changes/change_merger.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "messages/shard_record.h"
#include "router/dispatch/config_calls.h"
#include "runtime/backoff.h"

namespace waybill::router {
namespace {

using messages::Change;
using messages::ChangesReply;
using messages::ChangesRequest;

constexpr std::uint32_t config_source_id = 0;
// A removed shard that fails for this long has been stopped, and is not only electing a primary.
constexpr Duration removed_shard_timeout = 2s;

// Returns null if the router does not know the shard.
replication::ReplicaSetClient* find_client(Services& services, std::uint32_t source_id) {
  if (source_id == config_source_id) return &services.config_client;
  ShardState* shard = services.shards.find_shard(ShardId{source_id});
  return shard == nullptr ? nullptr : shard->client.get();
}

ResumeToken make_token(std::uint32_t source_id, const Change& change) {
  return {.time = HybridTime{change.time()},
          .source_id = source_id,
          .ordinal = change.ordinal(),
          .statement_number = change.statement_number()};
}

// A reply has all of a source's changes of one time, in the order of their ordinals.
void sort_by_statement(ChangesReply& reply) {
  const auto precedes = [](const Change* left, const Change* right) {
    return std::pair(left->time(), left->statement_number()) <
           std::pair(right->time(), right->statement_number());
  };
  auto& changes = *reply.mutable_changes();
  if (!std::is_sorted(changes.pointer_begin(), changes.pointer_end(), precedes))
    std::stable_sort(changes.pointer_begin(), changes.pointer_end(), precedes);
}

Task<Result<ChangesReply>> call_source(Services& services, std::uint32_t source_id,
                                       replication::ReplicaSetClient* client,
                                       ChangesRequest request, MonotonicTime deadline) {
  if (client == nullptr) client = find_client(services, source_id);
  if (client == nullptr) {
    CO_RETURN_IF_ERROR(co_await services.shards.reload_shards(deadline));
    co_return make_error(ErrorCode::unavailable, "the address of shard {} is unknown", source_id);
  }
  co_return co_await messages::fetch_changes(services.runtime, services.rpc_client, *client,
                                             std::move(request), deadline);
}

}  // namespace

std::size_t get_size(const Change& change) {
  return sizeof(change) + change.document().size() + change.update_description().size();
}

void ChangeMerger::set_scopes(const std::vector<std::string>& scopes) {
  selection_.Clear();
  if (scopes.size() == 1) {
    selection_.set_scope(scopes.front());
  } else if (!scopes.empty() && !scopes.front().empty()) {
    selection_.mutable_scopes()->Add(scopes.begin(), scopes.end());
  }
}

std::optional<std::map<std::uint32_t, ChangeMerger::WaitPosition>>
ChangeMerger::list_wait_positions(Services& services) const {
  std::map<std::uint32_t, WaitPosition> positions;
  for (const auto& [id, source] : sources_) {
    const replication::ReplicaSetClient* client = find_client(services, id);
    if (client == nullptr || source.removal_time || source.cursor.next_index == 0)
      return std::nullopt;
    const replication::ReplicaSet& set = client->get_replica_set();
    const auto member =
        std::ranges::find(set.members(), source.primary_name, &replication::Member::name);
    if (member == set.members().end()) return std::nullopt;
    positions[id] = {{member->name(), member->address(), set.id()}, source.cursor.next_index};
  }
  return positions;
}

Task<Status> ChangeMerger::open(Context& context, std::optional<ResumeToken> start,
                                bool is_resumed) {
  start_ = start;
  is_resumed_ = is_resumed;
  if (start) after_time_ = start->get_complete_time();
  sources_[config_source_id];
  // Shards that are added after this time appear in the config service's changes.
  if (!start) CO_RETURN_IF_ERROR(co_await fetch_from_all(context, {}, 0));
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply list, co_await list_shards(context));
  config_set_id_ = list.config_set_id();
  if (start && start->config_set_id != 0 && start->config_set_id != config_set_id_) {
    co_return make_error(ErrorCode::change_stream_history_lost,
                         "the resume token is from another cluster, or from before recover-config");
  }
  for (const messages::ShardRecord& shard : list.shards()) sources_[shard.id()];
  if (!start) {
    const Source config_source = sources_[config_source_id];
    CO_RETURN_IF_ERROR(co_await fetch_from_all(context, {}, 0));
    // Moves every log past the start, so that any later write has a later time.
    const HybridTime start_time = latest_time_;
    CO_RETURN_IF_ERROR(co_await fetch_from_all(context, start_time, 0));
    for (Source& source : sources_ | std::views::values) source = {};
    sources_[config_source_id] = config_source;
    after_time_ = start_time;
    has_all_sources_ = true;
  }
  // The shards that have been removed since the start are not in the list.
  co_return co_await fetch_config_changes(context);
}

Task<Status> ChangeMerger::fetch_config_changes(Context& context) {
  do {
    CO_RETURN_IF_ERROR(co_await fetch_from_source(context, config_source_id, {}, max_fetch_bytes));
  } while (sources_[config_source_id].is_truncated);
  co_return Status();
}

bool ChangeMerger::has_reached_start() const {
  return sources_.at(config_source_id).cursor.next_index != 0;
}

Task<Status> ChangeMerger::refresh_sources(Context& context) {
  const bool is_final = has_reached_start();
  std::set<std::uint32_t> removed_ids;
  for (const auto& [id, source] : sources_) {
    if (id != config_source_id) removed_ids.insert(id);
  }
  CO_ASSIGN_OR_RETURN(const messages::ListShardsReply list, co_await list_shards(context));
  CO_RETURN_IF_ERROR(co_await fetch_config_changes(context));
  for (const messages::ShardRecord& shard : list.shards()) {
    sources_[shard.id()];
    removed_ids.erase(shard.id());
  }
  for (const std::uint32_t id : removed_ids) {
    // The config service's changes hold every removal after after_time_.
    if (!sources_[id].removal_time) set_removal_time(sources_[id], HybridTime{});
  }
  has_all_sources_ = is_final;
  co_return Status();
}

Task<Status> ChangeMerger::fetch_changes(Context& context, bool advances_idle_logs,
                                         std::size_t max_bytes) {
  if (!has_all_sources_) CO_RETURN_IF_ERROR(co_await refresh_sources(context));
  CO_RETURN_IF_ERROR(co_await fetch_from_all(
      context, advances_idle_logs ? latest_time_ : latest_change_time_, max_bytes));
  // Moves the logs without changes past those changes, which releases at least the earliest. A busy
  // log would delay all of them until its next commit, so it is left to the next fetch.
  CO_RETURN_IF_ERROR(
      co_await fetch_from_all(context, latest_change_time_, max_bytes, latest_change_time_));
  if (!has_all_sources_ && has_reached_start())
    CO_RETURN_IF_ERROR(co_await refresh_sources(context));
  std::erase_if(sources_, [](const auto& entry) {
    return entry.second.is_finished() && entry.second.changes.empty();
  });
  co_return Status();
}

Task<Status> ChangeMerger::fetch_from_all(Context& context, HybridTime through_time,
                                          std::size_t max_bytes,
                                          std::optional<HybridTime> required_time) {
  std::vector<Task<Status>> calls;
  for (const auto& [id, source] : sources_) {
    // A source with a backlog waits until the others have caught up with its buffered changes.
    const bool is_full =
        !source.changes.empty() && buffered_bytes_ > 2 * max_bytes * sources_.size();
    if (is_full || source.is_finished()) continue;
    const bool is_busy = source.is_truncated || !source.changes.empty();
    if (required_time && (is_busy || source.complete_time >= required_time)) continue;
    calls.push_back(fetch_from_source(context, id, through_time, max_bytes));
  }
  for (Status& status : co_await when_all(context.services.runtime, std::move(calls))) {
    CO_RETURN_IF_ERROR(std::move(status));
  }
  co_return Status();
}

Task<Status> ChangeMerger::fetch_from_source(Context& context, std::uint32_t source_id,
                                             HybridTime through_time, std::size_t max_bytes) {
  Services& services = context.services;
  Source& source = sources_.at(source_id);
  ChangesRequest request = selection_;
  request.set_after_time(to_underlying(std::max(after_time_, source.start_time)));
  request.set_is_resumed(is_resumed_);
  source.cursor.fill_request(request);
  request.set_through_time(to_underlying(source.removal_time.value_or(through_time)));
  request.set_max_bytes(max_bytes);
  const MonotonicTime deadline = context.get_deadline();
  const MonotonicTime removal_deadline =
      std::min(deadline, services.runtime.get_deadline_after(removed_shard_timeout));
  Backoff backoff(services.options.minimum_backoff, services.options.maximum_backoff);
  while (true) {
    Result<ChangesReply> reply =
        co_await call_source(services, source_id, source.client.get(), request, deadline);
    if (source.is_finished()) co_return Status();
    if (reply.ok()) {
      // With a cursor, the source has compared the last entry that was read.
      const auto is_lost = [&](const auto& recovery) { return is_start_lost(source_id, recovery); };
      if (request.next_index() == 0 && std::ranges::any_of(reply->recoveries(), is_lost)) {
        co_return messages::make_recovery_error(
            source_id == config_source_id ? "the config service"
                                          : services.shards.get_shard_name(ShardId{source_id}));
      }
      co_return accept_reply(services, source, *std::move(reply));
    }
    if (!is_internal_code(reply.error().code)) co_return reply.error();
    co_await backoff.wait(services.runtime, deadline);
    const MonotonicTime now = services.runtime.get_monotonic_time();
    if (source.removal_time && now >= removal_deadline) {
      co_return make_error(ErrorCode::change_stream_history_lost,
                           "shard {} has been removed, and its last changes cannot be read: {}",
                           services.shards.get_shard_name(ShardId{source_id}),
                           reply.error().message);
    }
    if (now >= deadline) co_return reply.error();
  }
}

bool ChangeMerger::is_start_lost(std::uint32_t source_id,
                                 const messages::Recovery& recovery) const {
  if (!start_ || HybridTime{recovery.time()} <= start_->recovery_time ||
      sources_.at(source_id).start_time > after_time_)
    return false;
  if (start_->source_id == source_id) return messages::is_given_up(recovery, start_->time);
  // A time alone does not show whether it was chosen before the recovery, so a shard's outage
  // refuses it. The shards have verified that the config service has lost no change.
  const bool lacks_history = start_->is_unconfirmed() || start_->config_set_id == 0;
  if (lacks_history && source_id == config_source_id) return false;
  return messages::is_invalidated(recovery, start_->time);
}

ResumeToken ChangeMerger::add_history(ResumeToken token) const {
  token.config_set_id = config_set_id_;
  for (const messages::Recovery& recovery : recoveries_) {
    if (messages::is_invalidated(recovery, token.time))
      token.recovery_time = std::max(token.recovery_time, HybridTime{recovery.time()});
  }
  return token;
}

void ChangeMerger::accept_removal(Services& services, const Change& removal) {
  // A concurrent fetch may refer to the source, so only fetch_changes erases it.
  Source& source = sources_[removal.shard().id()];
  set_removal_time(source, HybridTime{removal.time()});
  if (removal.shard().set_id() != 0 && !source.client) {
    source.client = std::make_shared<replication::ReplicaSetClient>(
        services.runtime, services.rpc_client, messages::make_replica_set(removal.shard()));
  }
}

void ChangeMerger::set_removal_time(Source& source, HybridTime time) {
  source.removal_time = time <= after_time_ ? HybridTime{} : time;
  for (; !source.changes.empty() && HybridTime{source.changes.back().time()} > time;
       source.changes.pop_back()) {
    buffered_bytes_ -= get_size(source.changes.back());
  }
}

Status ChangeMerger::accept_reply(Services& services, Source& source, ChangesReply reply) {
  source.complete_time = std::max(source.complete_time, HybridTime{reply.complete_time()});
  source.cursor.advance(reply);
  source.is_truncated = reply.is_truncated();
  source.primary_name = reply.primary_name();
  recoveries_.insert(recoveries_.end(), reply.recoveries().begin(), reply.recoveries().end());
  latest_time_ = std::max(latest_time_, source.complete_time);
  sort_by_statement(reply);
  for (Change& change : *reply.mutable_changes()) {
    const HybridTime time{change.time()};
    if (change.kind() == Change::SHARD) {
      Source& shard = sources_[change.shard().id()];
      if (change.is_new_shard()) shard.start_time = time;
    } else if (change.kind() == Change::SHARD_REMOVAL) {
      accept_removal(services, change);
    } else if (time <= std::max(after_time_, source.start_time) ||
               (source.removal_time && time > *source.removal_time)) {
      continue;
    } else if (change.kind() == Change::SHARD_LOSS) {
      const std::uint32_t id = change.shard().id();
      return make_error(
          ErrorCode::change_stream_history_lost,
          "the data of {} was lost after the position to resume from",
          id == config_source_id ? "the config service" : fmt::format("shard {}", id));
    } else {
      latest_change_time_ = std::max(latest_change_time_, time);
      buffered_bytes_ += get_size(change);
      source.changes.push_back(std::move(change));
    }
  }
  return {};
}

std::optional<ChangeMerger::Item> ChangeMerger::pop_change() {
  auto first = sources_.end();
  ResumeToken token;
  for (auto source = sources_.begin(); source != sources_.end(); ++source) {
    if (source->second.changes.empty()) continue;
    const ResumeToken candidate = make_token(source->first, source->second.changes.front());
    if (first != sources_.end() && candidate > token) continue;
    first = source;
    token = candidate;
  }
  if (first == sources_.end()) return std::nullopt;
  std::deque<Change>& changes = first->second.changes;
  if (token.time > get_complete_time()) return std::nullopt;
  buffered_bytes_ -= get_size(changes.front());
  Item item{add_history(token), std::move(changes.front())};
  changes.pop_front();
  return item;
}

HybridTime ChangeMerger::get_complete_time() const {
  if (!has_all_sources_) return after_time_;
  HybridTime time{std::numeric_limits<std::uint64_t>::max()};
  for (const Source& source : sources_ | std::views::values) {
    if (!source.is_finished()) time = std::min(time, source.complete_time);
  }
  return std::max(time, after_time_);
}

bool ChangeMerger::is_behind() const {
  return std::ranges::any_of(sources_ | std::views::values, &Source::is_truncated);
}

}  // namespace waybill::router
