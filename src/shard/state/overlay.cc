#include "shard/state/overlay.h"

#include <algorithm>
#include <ranges>

#include "base/prefetch.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {

Overlay::Watch::Watch(Overlay& overlay, storage::KeyRange range, std::size_t max_run_entry_count)
    : range_(std::move(range)), max_run_entry_count_(max_run_entry_count) {
  for (const std::size_t number : overlay.list_mutation_numbers(range_))
    collect_mutation(overlay.mutations_[number - overlay.first_number_]);
  overlay.watches_.push_back(*this);
}

void Overlay::Watch::collect_mutation(const Mutation& mutation) {
  // Checks of unique keys must not pay for the documents of a bulk load.
  const bool is_beyond_documents =
      mutation.kind == MutationKind::put_compressed_run && range_.begin.starts_with(index_tag);
  if (is_run(mutation.kind) && range_.is_below_end(mutation.key) && !is_beyond_documents) {
    const storage::SortedRun run(mutation.value, get_run_format(mutation.kind));
    std::size_t index = run.find_lower_bound(range_.begin);
    if (run.size() - index > max_run_entry_count_ &&
        range_.is_below_end(run[index + max_run_entry_count_].key)) {
      is_complete_ = false;
      return;
    }
    for (; index < run.size() && range_.is_below_end(run[index].key); ++index)
      changes_.insert_or_assign(std::string(run[index].key), run[index].copy_value());
  }
  if (has_single_key(mutation.kind) && range_.contains(mutation.key)) {
    changes_.insert_or_assign(mutation.key, mutation.value);
  }
}

Overlay::Changes Overlay::find_changes(const storage::KeyRange& range) {
  Watch watch(*this, range);
  return std::move(watch.changes_);
}

std::vector<std::size_t> Overlay::list_mutation_numbers(const storage::KeyRange& range) {
  for (; ordered_count_ < mutations_.size(); ++ordered_count_) {
    const Mutation& mutation = mutations_[ordered_count_];
    const std::size_t number = first_number_ + ordered_count_;
    if (has_single_key(mutation.kind)) ordered_numbers_.emplace(mutation.key, number);
    if (is_run(mutation.kind)) run_numbers_.push_back(number);
  }
  std::vector<std::size_t> numbers(run_numbers_.begin(), run_numbers_.end());
  for (auto entry = ordered_numbers_.lower_bound(range.begin);
       entry != ordered_numbers_.end() && range.is_below_end(entry->first); ++entry) {
    numbers.push_back(entry->second);
  }
  std::ranges::sort(numbers);
  return numbers;
}

void Overlay::unorder_first_mutation() {
  const Mutation& mutation = mutations_.front();
  if (has_single_key(mutation.kind))
    ordered_numbers_.erase(ordered_numbers_.lower_bound(mutation.key));
  if (is_run(mutation.kind)) run_numbers_.pop_front();
  --ordered_count_;
}

std::optional<storage::Value> Overlay::find_value(std::string_view key) const {
  const auto found = last_mutations_.find(key);
  if (found == last_mutations_.end()) return std::nullopt;
  return found->second->value;
}

void Overlay::stage_mutation(Mutation mutation) {
  const Mutation& staged = mutations_.emplace_back(std::move(mutation));
  ++staged_count_;
  staged_bytes_ += staged.key.size() + (staged.value ? staged.value->size() : 0);
  for (Watch& watch : watches_) watch.collect_mutation(staged);
  if (!has_single_key(staged.kind)) return;
  const auto [existing, is_new] = last_mutations_.emplace(staged.key, &staged);
  if (!is_new) {
    last_mutations_.erase(existing);
    last_mutations_.emplace(staged.key, &staged);
  }
}

std::string Overlay::encode_staged() const {
  const auto staged = mutations_ | std::views::drop(mutations_.size() - staged_count_);
  std::size_t encoded_bytes = 0;
  for (const Mutation& mutation : staged) encoded_bytes += get_encoded_size(mutation);
  std::string payload = begin_payload(encoded_bytes);
  for (const Mutation& mutation : staged) append_mutation(payload, mutation);
  return payload;
}

void Overlay::seal_entry(replication::LogIndex index) {
  CHECK(entries_.empty() || entries_.back().index < index, "sealing index={} after index={}", index,
        entries_.back().index);
  entries_.push_back({index, staged_count_});
  staged_count_ = 0;
  staged_bytes_ = 0;
}

bool Overlay::take_entry(replication::LogIndex index, std::vector<Mutation>& mutations) {
  CHECK(staged_count_ == 0, "{} mutations were staged across a suspension", staged_count_);
  if (entries_.empty()) return false;
  CHECK(entries_.front().index == index, "applying index={} while index={} is pending", index,
        entries_.front().index);
  mutations.resize(entries_.front().mutation_count);
  entries_.pop_front();
  for (Mutation& target : mutations) {
    Mutation& mutation = mutations_.front();
    const auto found = last_mutations_.find(mutation.key);
    if (found != last_mutations_.end() && found->second == &mutation) last_mutations_.erase(found);
    if (ordered_count_ > 0) unorder_first_mutation();
    target = std::move(mutation);
    mutations_.pop_front();
    ++first_number_;
  }
  return true;
}

bool Overlay::visit_next_keys(std::size_t entry_count,
                              absl::FunctionRef<void(std::string_view key)> visitor) const {
  auto mutation = mutations_.begin();
  for (const SealedEntry& entry : entries_ | std::views::take(entry_count)) {
    for (std::size_t count = 0; count < entry.mutation_count; ++count, ++mutation) {
      prefetch_line(mutation->value.get());
      visitor(mutation->key);
    }
  }
  return !entries_.empty();
}

void Overlay::clear() {
  last_mutations_.clear();
  ordered_count_ = 0;
  ordered_numbers_.clear();
  run_numbers_.clear();
  mutations_.clear();
  entries_.clear();
  staged_count_ = 0;
  staged_bytes_ = 0;
}

}  // namespace waybill::shard
