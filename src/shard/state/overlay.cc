#include "shard/state/overlay.h"

#include <ranges>

#include "storage/sorted_run.h"

namespace waybill::shard {

Overlay::Watch::Watch(Overlay& overlay, storage::KeyRange range) : range_(std::move(range)) {
  for (const Mutation& mutation : overlay.mutations_) collect_mutation(mutation);
  overlay.watches_.push_back(*this);
}

void Overlay::Watch::collect_mutation(const Mutation& mutation) {
  if (mutation.kind == MutationKind::put_run) {
    for (std::string_view rest = *mutation.value; !rest.empty();) {
      const storage::SortedRun::Entry entry = storage::SortedRun::load_entry(rest.data());
      if (!range_.is_below_end(entry.key)) return;
      if (entry.key >= range_.begin) {
        changes_.insert_or_assign(std::string(entry.key),
                                  storage::make_value(std::string(entry.value)));
      }
      rest.remove_prefix(storage::SortedRun::get_encoded_size(entry));
    }
  }
  if (has_single_key(mutation.kind) && range_.contains(mutation.key)) {
    changes_.insert_or_assign(mutation.key, mutation.value);
  }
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
  entries_.push_back({index, staged_count_});
  staged_count_ = 0;
  staged_bytes_ = 0;
}

std::optional<std::vector<Mutation>> Overlay::take_entry(replication::LogIndex index) {
  CHECK(staged_count_ == 0, "{} mutations were staged across a suspension", staged_count_);
  if (entries_.empty()) return std::nullopt;
  CHECK(entries_.front().index == index, "applying index={} while index={} is pending", index,
        entries_.front().index);
  std::vector<Mutation> taken(entries_.front().mutation_count);
  entries_.pop_front();
  for (Mutation& target : taken) {
    Mutation& mutation = mutations_.front();
    const auto found = last_mutations_.find(mutation.key);
    if (found != last_mutations_.end() && found->second == &mutation) last_mutations_.erase(found);
    target = std::move(mutation);
    mutations_.pop_front();
  }
  return taken;
}

void Overlay::clear() {
  last_mutations_.clear();
  mutations_.clear();
  entries_.clear();
  staged_count_ = 0;
  staged_bytes_ = 0;
}

}  // namespace waybill::shard
