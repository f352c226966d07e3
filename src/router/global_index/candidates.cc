#include "router/global_index/candidates.h"

#include "messages/global_index_methods.h"
#include "query/key_selection.h"
#include "router/dispatch/dispatcher.h"
#include "router/evaluation.h"
#include "router/global_index/index_cache.h"
#include "router/global_index/lookup_plan.h"
#include "router/transaction/snapshot_calls.h"
#include "router/transaction/transaction.h"

namespace waybill::router {
namespace {

using messages::FindEntriesReply;
using messages::FindEntriesRequest;

// Over several shards. After that many, the query does without the index.
constexpr int max_pass_count = 4;

enum class PassKind : std::uint8_t {
  // Of several shards, it reads only the removal tokens.
  first,
  latest,
  snapshot,
};

struct Choice {
  const GlobalIndexCache::Index* index = nullptr;
  LookupPlan plan;
};

// `hint` is as in messages::ScanRequest.
bool is_allowed_by_hint(std::string_view hint, const query::IndexSpecification& index) {
  if (hint.empty()) return true;
  const auto position = query::find_index(DocumentView(hint).get("hint"), std::span(&index, 1));
  return position.ok() && position->has_value();
}

// Only a shard's own index evaluates these operators. A false positive costs only time.
bool may_need_local_index(std::string_view filter) {
  constexpr auto names = std::to_array<std::string_view>({"$text", "$near", "$geoNear"});
  return std::ranges::any_of(
      names, [&](auto name) { return filter.find(name) != std::string_view::npos; });
}

std::optional<Choice> choose_index(const std::vector<GlobalIndexCache::Index>& indexes,
                                   const std::string& filter, const std::string& hint,
                                   const std::string& sort) {
  const Result<query::MatchNode> parsed = query::parse_filter_for_planning(DocumentView(filter));
  const Result<query::Sort> order = query::Sort::compile(DocumentView(sort));
  if (!parsed.ok() || !order.ok()) return std::nullopt;
  const auto get_rank = [](const LookupPlan& plan) {
    return std::tuple(plan.has_points, plan.order.has_value(), plan.bounded_field_count,
                      -std::ssize(plan.intervals));
  };
  std::optional<Choice> best;
  for (const GlobalIndexCache::Index& index : indexes) {
    if (!is_allowed_by_hint(hint, index.specification)) continue;
    std::optional<LookupPlan> plan = plan_lookup(index.specification, *parsed, *order);
    if (plan && (!best || get_rank(*plan) > get_rank(best->plan)))
      best = {&index, *std::move(plan)};
  }
  return best;
}

// What one pass over the entries has read.
struct Pass {
  // Sorted and distinct.
  std::vector<std::string> document_keys;
  std::string last_entry_key;
  std::vector<ShardId> shards;
  // Parallel to `shards`. See messages::FindEntriesReply.
  std::vector<std::string> removal_tokens;
};

class Lookup {
 public:
  Lookup(Context& context, const Choice& choice, std::size_t max_entry_count)
      : context_(context),
        plan_(choice.plan),
        max_entry_count_(max_entry_count),
        dispatcher_(context, choice.index->entry_collection_name) {
    dispatcher_.allow_entry_collection();
  }

  // Fails with namespace_not_found if the index has been dropped.
  Task<Result<Pass>> read_pass(PassKind kind) {
    while (true) {
      CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher_.begin_attempt());
      if (!view.exists()) co_return make_error(ErrorCode::namespace_not_found, "no index");
      const std::vector<ShardPart> parts = partition_intervals(*view.table);
      std::vector<FindEntriesRequest> requests(parts.size());
      std::vector<Task<Result<FindEntriesReply>>> calls;
      Pass pass;
      for (const ShardPart& part : parts) {
        FindEntriesRequest& request = requests[calls.size()];
        dispatcher_.fill_header(*view.table, part.shard, *request.mutable_header());
        copy_intervals(part.intervals, *request.mutable_intervals());
        request.set_skips_entries(kind == PassKind::first && parts.size() > 1);
        calls.push_back(call_shard(part.shard, request, kind == PassKind::snapshot));
        pass.shards.push_back(part.shard);
      }
      std::vector<Result<FindEntriesReply>> replies =
          co_await await_calls(context_.services.runtime, std::move(calls));
      for (Result<FindEntriesReply>& reply : replies) {
        if (!reply.ok()) {
          dispatcher_.record_failure(std::move(reply).error());
          continue;
        }
        std::ranges::move(*reply->mutable_document_keys(), std::back_inserter(pass.document_keys));
        if (!reply->last_entry_key().empty()) pass.last_entry_key = reply->last_entry_key();
        // A follower must not show the session a value that this look-up has found to be gone.
        context_.observe_operation_time(reply->operation_time());
        pass.removal_tokens.push_back(std::move(*reply->mutable_removal_token()));
      }
      if (dispatcher_.has_failed_attempt()) continue;
      dispatcher_.record_progress();
      sort_keys(pass.document_keys);
      co_return pass;
    }
  }

  // Returns nullopt if the entries keep changing.
  Task<Result<std::optional<Pass>>> read_entries() {
    const Transaction* const transaction = context_.transaction.get();
    CO_ASSIGN_OR_RETURN(Pass pass, co_await read_pass(transaction != nullptr ? PassKind::snapshot
                                                                             : PassKind::first));
    if (transaction != nullptr) {
      if (transaction->participants.empty()) co_return pass;
      // The entries of the transaction's own writes are later than its snapshot. They stay until
      // their participant aborts it, which the statement may not otherwise notice.
      CO_ASSIGN_OR_RETURN(Pass latest, co_await read_pass(PassKind::latest));
      CO_RETURN_IF_ERROR(co_await check_participants(context_));
      if (!pass.last_entry_key.empty() || !latest.last_entry_key.empty()) co_return std::nullopt;
      std::ranges::move(latest.document_keys, std::back_inserter(pass.document_keys));
      sort_keys(pass.document_keys);
      co_return pass;
    }
    // A document can change from one listed value to another between the reads of their shards. If
    // the tokens of two passes are equal, the second has every holder of the moment between them.
    for (int count = 1; pass.shards.size() > 1 && pass.last_entry_key.empty(); ++count) {
      if (count == max_pass_count) co_return std::nullopt;
      CO_ASSIGN_OR_RETURN(Pass next, co_await read_pass(PassKind::latest));
      const bool is_stable = next.removal_tokens == pass.removal_tokens;
      pass = std::move(next);
      if (is_stable) break;
      WAYBILL_PROBE(context_.services.runtime, "global_index_pass_repeated");
    }
    co_return pass;
  }

 private:
  static void sort_keys(std::vector<std::string>& keys) {
    std::ranges::sort(keys);
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  }

  std::vector<ShardPart> partition_intervals(const routing::RoutingTable& table) const {
    IntervalSet intervals = plan_.intervals;
    if (plan_.has_points) {
      for (document::KeyInterval& interval : intervals) interval.max = interval.min + '\0';
    }
    std::vector<ShardPart> parts =
        context_.services.partitioner.partition_intervals(table, intervals);
    for (ShardPart& part : parts) {
      if (part.owned_intervals) part.intervals = part.get_exact_intervals();
    }
    return parts;
  }

  Task<Result<FindEntriesReply>> call_shard(ShardId shard, FindEntriesRequest& request,
                                            bool reads_snapshot) {
    request.set_has_points(plan_.has_points);
    request.set_is_descending(plan_.order && plan_.order->is_descending);
    request.set_max_entry_count(max_entry_count_);
    if (reads_snapshot) {
      CO_RETURN_IF_ERROR(co_await fill_snapshot_context(
          context_, shard, dispatcher_.get_collection_name(), *request.mutable_snapshot()));
    }
    Result<FindEntriesReply> reply = co_await dispatcher_.call_primary(
        messages::global_index_methods::find_entries, shard, request);
    if (reply.ok() || !is_internal_code(reply.error().code)) co_return reply;
    reply.error().message = fmt::format(
        "shard {}: {}", context_.services.shards.get_shard_name(shard), reply.error().message);
    // Followers can answer the query without the index.
    if (context_.request.read.preference != ReadPreference::primary &&
        reply.error().code != ErrorCode::stale_routing) {
      reply.error().code = ErrorCode::index_not_found;
    }
    co_return reply;
  }

  Context& context_;
  const LookupPlan& plan_;
  std::size_t max_entry_count_;
  Dispatcher dispatcher_;
};

// The query has a right answer without the index.
bool is_avoidable(ErrorCode code) {
  return code == ErrorCode::namespace_not_found || code == ErrorCode::index_not_found ||
         code == ErrorCode::snapshot_unavailable || code == ErrorCode::snapshot_too_old;
}

// Returns a key of the collection, on `shard` if possible, so that no further shard is needed.
std::string choose_probe_key(Context& context, const routing::RoutingTable& table, ShardId shard) {
  const std::vector<ShardPart> parts =
      context.services.partitioner.partition_intervals(table, IntervalSet(1));
  const auto found = std::ranges::find(parts, shard, &ShardPart::shard);
  const ShardPart& part = found != parts.end() ? *found : parts.front();
  return (part.owned_intervals ? *part.owned_intervals : part.intervals).front().min + '\0';
}

}  // namespace

bool has_global_index(const Context& context, const CollectionView& view) {
  return context.services.global_indexes->find_indexes(*view.table) != nullptr;
}

Task<Result<std::optional<Candidates>>> find_candidates(Context& context, CollectionView view,
                                                        LookupQuery query) {
  Services& services = context.services;
  const GlobalIndexCache::IndexList indexes = services.global_indexes->find_indexes(*view.table);
  if (!indexes || may_need_local_index(query.filter) || !query.collation.is_simple() ||
      query.filter.size() > max_inline_bytes ||
      (query.hint.empty() &&
       query::select_point_key(DocumentView(query.filter), *view.pattern, false))) {
    co_return std::nullopt;
  }
  auto choose = [indexes, filter = std::string(query.filter), hint = std::string(query.hint),
                 sort = std::string(query.sort)] {
    return choose_index(*indexes, filter, hint, sort);
  };
  const std::optional<Choice> choice =
      co_await run_query_step(services.runtime, query.filter.size(), std::move(choose));
  if (!choice) co_return std::nullopt;
  const query::IndexSpecification& index = choice->index->specification;
  const bool may_truncate =
      query.sort.empty() ? query.limit == 1 : query.limit > 0 && choice->plan.order;
  Lookup lookup(context, *choice, may_truncate ? query.max_entry_count : max_lookup_entry_count);
  Result<std::optional<Pass>> entries = co_await lookup.read_entries();
  if (!entries.ok()) {
    Error& error = entries.error();
    if (error.code == ErrorCode::namespace_not_found)
      services.global_indexes->remove_index(*view.table, choice->index->id);
    if (is_avoidable(error.code)) co_return std::nullopt;
    error.message = fmt::format("the global index {} of {} failed: {}", index.name,
                                view.table->get_metadata().name(), error.message);
    co_return std::move(error);
  }
  if (!*entries) co_return std::nullopt;
  Pass& pass = **entries;
  Candidates candidates{.keys = std::move(pass.document_keys),
                        .is_truncated = !pass.last_entry_key.empty(),
                        .index_name = index.name,
                        .key_pattern = std::string(index.get_key_pattern().bytes()),
                        .index_shards = pass.shards};
  if (candidates.keys.size() > max_lookup_entry_count ||
      (candidates.is_truncated && (!may_truncate || pass.shards.size() > 1))) {
    co_return std::nullopt;
  }
  if (candidates.is_truncated && choice->plan.order)
    candidates.sort_bound = choice->plan.make_sort_bound(pass.last_entry_key, index.is_unique);
  if (candidates.keys.empty())
    candidates.keys.push_back(choose_probe_key(context, *view.table, pass.shards.front()));
  WAYBILL_PROBE(services.runtime, "global_index_read");
  co_return candidates;
}

}  // namespace waybill::router
