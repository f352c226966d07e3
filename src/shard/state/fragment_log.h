#pragma once

// A write whose payload exceeds Options::slice_bytes is logged in *fragments*: ordinary puts of its
// parts, one entry each, between which other writes commit. They have no effect until one small
// entry consumes them. So no write is too large for the log, and none delays the log for long.

#include <deque>
#include <vector>

#include "shard/state/write_batch.h"

namespace waybill::shard {

// Names fragments, and removes those that no entry is going to consume.
class FragmentRegistry {
 public:
  explicit FragmentRegistry(Runtime& runtime) : abandoned_(runtime) {}

  std::string allocate_prefix(replication::Term term, bool has_changes);
  void abandon_fragments(std::string_view prefix);
  // The primary's task. It never returns.
  Task<> run_cleanup(LogContext& context);

 private:
  std::uint64_t write_count_ = 0;
  std::deque<storage::KeyRange> abandoned_ranges_;
  Condition abandoned_;
};

// The fragments of one write, on the primary.
class LoggedFragments {
 public:
  LoggedFragments(LogContext& context, FragmentRegistry& registry)
      : context_(context), registry_(registry) {}
  LoggedFragments(const LoggedFragments&) = delete;
  LoggedFragments& operator=(const LoggedFragments&) = delete;
  ~LoggedFragments();

  // Commits the result of encode_fragments for `mutations`. Call it once.
  Task<Status> commit_fragments(std::span<const Mutation> mutations,
                                std::vector<storage::Value> fragments);
  // Takes and stages `mutations`, which the committed fragments encode. Requires the term of that
  // commit, and that the entry consumes no other write's fragments.
  void stage_mutations(WriteBatch& write_batch, std::span<Mutation> mutations);

 private:
  LogContext& context_;
  FragmentRegistry& registry_;
  // Empty if there is nothing to abandon.
  std::string prefix_;
  std::vector<Mutation> consumptions_;
};

// For a member that did not append the entry: inserts the mutations that its fragments hold.
// With `replay`, the Store precedes the entry, so fragments come from the log unless it is trimmed.
Task<Status> expand_fragments(LogContext& context, std::vector<Mutation>& mutations,
                              const replication::RangeReplay* replay = nullptr);

// True if `key` names a fragment of a write that may have change records. Readers of changes need
// no other fragment, such as those of a migration's copy.
bool is_change_fragment(std::string_view key);

inline bool is_fragment_consumption(const Mutation& mutation) {
  return mutation.kind == MutationKind::consume_fragment;
}

}  // namespace waybill::shard
