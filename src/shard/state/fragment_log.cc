#include "shard/state/fragment_log.h"

#include <algorithm>
#include <ranges>

#include "replication/range_replay.h"
#include "runtime/executor.h"
#include "shard/state/index_runs.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {
namespace {

// Set in the write_number of a write that has no change records.
constexpr std::uint64_t no_changes_flag = std::uint64_t{1} << 63;

std::string make_term_prefix(replication::Term term) {
  std::string prefix(fragment_tag);
  append_big_endian(prefix, to_underlying(term));
  return prefix;
}

// A range removal slows later scans, so an empty range is left alone.
Task<Status> remove_fragments(LogContext& context, storage::KeyRange range) {
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(const WriteBatch::RangeContent content, write_batch.read_range(range, 1));
    if (content.entries.empty() && content.is_complete) return {};
    WAYBILL_PROBE(context.runtime, "shard_fragments_abandoned");
    write_batch.remove_range(range);
    return {};
  };
  co_return co_await write_batch.run_step(step, replication::Urgency::batched);
}

Result<std::vector<Mutation>> decode_fragments(std::span<const storage::Value> fragments) {
  std::string payload;
  payload.reserve(fragments.size() * fragments.front()->size());
  for (const storage::Value& fragment : fragments) payload.append(*fragment);
  ASSIGN_OR_RETURN(std::vector<Mutation> mutations, decode_payload(payload));
  merge_index_entries(mutations);
  return mutations;
}

// Returns null if the fragment is absent.
Task<Result<storage::Value>> read_fragment(LogContext& context, const Mutation& consumption,
                                           const replication::RangeReplay* replay) {
  if (replay != nullptr) {
    const Result<replication::EntryPointer> entry = co_await replay->read_entry(
        load_little_endian<replication::LogIndex>(consumption.operand.data()));
    if (entry.ok()) {
      CO_ASSIGN_OR_RETURN(const std::vector<Mutation> puts, decode_payload((*entry)->payload));
      const auto put = std::ranges::find(puts, consumption.key, &Mutation::key);
      co_return put != puts.end() ? put->value : nullptr;
    }
  }
  co_return co_await context.store.get(context.store.get_snapshot(), consumption.key);
}

}  // namespace

bool is_change_fragment(std::string_view key) {
  constexpr std::size_t number_offset = fragment_tag.size() + sizeof(replication::Term);
  return key.starts_with(fragment_tag) && key.size() >= number_offset + sizeof(no_changes_flag) &&
         (load_big_endian<std::uint64_t>(key.data() + number_offset) & no_changes_flag) == 0;
}

std::string FragmentRegistry::allocate_prefix(replication::Term term, bool has_changes) {
  std::string prefix = make_term_prefix(term);
  append_big_endian(prefix, ++write_count_ | (has_changes ? 0 : no_changes_flag));
  return prefix;
}

void FragmentRegistry::abandon_fragments(std::string_view prefix) {
  abandoned_ranges_.push_back(storage::make_prefix_range(prefix));
  abandoned_.notify_all();
}

Task<> FragmentRegistry::run_cleanup(LogContext& context) {
  bool has_earlier_terms = true;
  while (true) {
    while (!has_earlier_terms && abandoned_ranges_.empty()) co_await abandoned_.wait();
    const Result<replication::Term> term = context.replica.check_primary();
    Status status = term.ok() ? Status() : term.error();
    if (term.ok()) {
      status = co_await remove_fragments(
          context, has_earlier_terms
                       ? storage::KeyRange{std::string(fragment_tag), make_term_prefix(*term)}
                       : abandoned_ranges_.front());
    }
    if (!status.ok()) {
      co_await sleep_for(context.runtime, context.options.retry_delay);
    } else if (!std::exchange(has_earlier_terms, false)) {
      abandoned_ranges_.pop_front();
    }
  }
}

LoggedFragments::~LoggedFragments() {
  if (!prefix_.empty()) registry_.abandon_fragments(prefix_);
}

Task<Status> LoggedFragments::commit_fragments(std::span<const Mutation> mutations,
                                               std::vector<storage::Value> fragments) {
  CHECK(prefix_.empty(), "a write has already logged {} fragments", consumptions_.size());
  CO_ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  const auto has_record = [](const Mutation& mutation) { return !mutation.change_record.empty(); };
  prefix_ = registry_.allocate_prefix(term, std::ranges::any_of(mutations, has_record));
  WriteBatch write_batch(context_);
  for (storage::Value& fragment : fragments) {
    Mutation consumption{MutationKind::consume_fragment, prefix_};
    append_big_endian(consumption.key, static_cast<std::uint32_t>(consumptions_.size()));
    const WriteBatch::Step step = [&] {
      write_batch.put(consumption.key, std::move(fragment), MutationKind::put_uncached);
      return Status();
    };
    if (Status status = co_await write_batch.commit_step(step); !status.ok()) {
      // Whatever became of the fragment, the write was not applied.
      status.error().outcome_unknown = false;
      co_return status;
    }
    append_little_endian(consumption.operand, write_batch.get_last_position().index);
    consumptions_.push_back(std::move(consumption));
  }
  co_return Status();
}

void LoggedFragments::stage_mutations(WriteBatch& write_batch, std::span<Mutation> mutations) {
  CHECK(!prefix_.empty(), "{} mutations have no committed fragments", mutations.size());
  prefix_.clear();
  for (Mutation& consumption : consumptions_) write_batch.stage_mutation(std::move(consumption));
  for (Mutation& mutation : mutations) {
    mutation.is_in_fragments = true;
    write_batch.stage_mutation(std::move(mutation));
  }
}

Task<Status> expand_fragments(LogContext& context, std::vector<Mutation>& mutations,
                              const replication::RangeReplay* replay) {
  WAYBILL_PROBE(context.runtime, "shard_fragments_applied");
  std::vector<storage::Value> fragments;
  for (const Mutation& mutation : mutations | std::views::filter(is_fragment_consumption)) {
    CO_ASSIGN_OR_RETURN(fragments.emplace_back(),
                        co_await read_fragment(context, mutation, replay));
    if (!fragments.back()) {
      co_return make_error(ErrorCode::corruption, "a log entry consumes the absent fragment 0x{}",
                           to_hex(mutation.key));
    }
  }
  CO_ASSIGN_OR_RETURN(std::vector<Mutation> expanded,
                      co_await run_in_background(context.runtime, ThreadPool::compute,
                                                 [fragments = std::move(fragments)] {
                                                   return decode_fragments(fragments);
                                                 }));
  const auto position =
      std::find_if(mutations.rbegin(), mutations.rend(), is_fragment_consumption).base();
  mutations.insert(position, std::make_move_iterator(expanded.begin()),
                   std::make_move_iterator(expanded.end()));
  co_return Status();
}

}  // namespace waybill::shard
