#include "shard/state/index_runs.h"

#include <algorithm>

namespace waybill::shard {
namespace {

using storage::SortedRun;

// Fewer mutations take a few milliseconds, and every run slows the reads of its range.
constexpr std::size_t min_merged_count = 8192;
// The tag, the incarnation, the layout and the index.
constexpr std::size_t index_prefix_bytes =
    index_tag.size() + sizeof(IncarnationId) + 1 + sizeof(std::uint64_t);

void append_entries(const Mutation& mutation, std::vector<SortedRun::Entry>& entries) {
  if (mutation.kind != MutationKind::put_run) {
    entries.push_back({mutation.key, mutation.value ? *mutation.value : std::string_view()});
    return;
  }
  for (std::string_view rest = *mutation.value; !rest.empty();) {
    entries.push_back(SortedRun::load_entry(rest.data()));
    rest.remove_prefix(SortedRun::get_encoded_size(entries.back()));
  }
}

// The last of the entries with one key decides.
std::vector<Mutation> make_runs(std::vector<SortedRun::Entry> entries) {
  std::ranges::stable_sort(entries, {}, &SortedRun::Entry::key);
  std::vector<Mutation> runs;
  std::string run;
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const std::string_view next_key = entry + 1 == entries.end() ? "" : entry[1].key;
    if (next_key == entry->key) continue;
    SortedRun::append_entry(run, *entry);
    if (next_key.starts_with(entry->key.substr(0, index_prefix_bytes))) continue;
    run.shrink_to_fit();
    std::string first_key(SortedRun::load_entry(run.data()).key);
    runs.push_back(
        {MutationKind::put_run, std::move(first_key), storage::make_value(std::exchange(run, {}))});
  }
  return runs;
}

}  // namespace

storage::Value pack_index_entries(std::span<const Mutation> entries) {
  if (entries.empty()) return nullptr;
  if (entries.size() == 1 && entries.front().kind == MutationKind::put_run)
    return entries.front().value;
  std::string bytes;
  for (const Mutation& entry : entries) {
    if (entry.kind == MutationKind::put_run) {
      bytes.append(*entry.value);
    } else {
      SortedRun::append_entry(bytes, {entry.key, entry.value ? *entry.value : std::string_view()});
    }
  }
  return storage::make_value(std::move(bytes));
}

std::vector<Mutation> make_index_runs(std::span<const Mutation> mutations) {
  if (static_cast<std::size_t>(std::ranges::count_if(mutations, is_index_change)) <
          min_merged_count ||
      std::ranges::count(mutations, MutationKind::remove_range, &Mutation::kind) > 0) {
    return {};
  }
  std::vector<SortedRun::Entry> entries;
  for (const Mutation& mutation : mutations) {
    if (is_index_change(mutation)) append_entries(mutation, entries);
  }
  return make_runs(std::move(entries));
}

void merge_index_entries(std::vector<Mutation>& mutations) {
  std::vector<Mutation> runs = make_index_runs(mutations);
  if (runs.empty()) return;
  auto first_entry = mutations.begin();
  for (auto mutation = mutations.begin(); mutation != mutations.end(); ++mutation) {
    if (is_index_change(*mutation)) continue;
    if (!mutation->change_record.empty())
      mutation->index_entries = pack_index_entries({first_entry, mutation});
    first_entry = mutation + 1;
  }
  std::erase_if(mutations, is_index_change);
  std::ranges::move(runs, std::back_inserter(mutations));
  mutations.shrink_to_fit();
}

}  // namespace waybill::shard
