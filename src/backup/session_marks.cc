#include "backup/session_marks.h"

#include "shard/options.h"

namespace waybill::backup {

void SessionMarkSet::add_mark(messages::SessionMark mark, Duration age) {
  static const Duration retention = shard::Options().mark_retention;
  age += std::chrono::milliseconds(mark.age_ms());
  if (age > retention) return;
  mark.set_age_ms(to_milliseconds(age));
  const auto [entry, is_new] = marks_.try_emplace(mark.session());
  if (is_new || entry->second.transaction_number() < mark.transaction_number())
    entry->second = std::move(mark);
}

void SessionMarkSet::merge_into(CollectionBackup& backup, Duration age) {
  for (messages::SessionMark& mark : *backup.mutable_marks()) add_mark(std::move(mark), age);
  backup.clear_marks();
  for (const auto& [session, mark] : marks_) *backup.add_marks() = mark;
}

}  // namespace waybill::backup
