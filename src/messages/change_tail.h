#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "messages/change_reader.h"
#include "runtime/task_group.h"

namespace waybill::messages {

// Knows which collection each of a member's latest applied entries changes. It decodes an entry
// once, however many routers read, and only while some router waits for changes.
class ChangeTail {
 public:
  // `replica` outlives it, and is first used by wait_for_changes.
  ChangeTail(Runtime& runtime, replication::Replica& replica, std::string member_name,
             ChangeDecoder decode);

  const std::string& get_member_name() const { return member_name_; }
  // Returns nullopt unless the entry is among the latest.
  std::optional<HybridTime> find_time(replication::LogIndex index) const;
  // Returns the first index from `index` on that may hold a change which `request` selects, or a
  // membership. It is at most one above the applied index, unless `index` is.
  replication::LogIndex skip_entries(const ChangesRequest& request,
                                     replication::LogIndex index) const;

  // The handler of wait_for_changes_method.
  Task<Result<WaitForChangesReply>> wait_for_changes(const ChangesRequest& request);

 private:
  class Selector;

  struct Summary {
    enum class Kind : std::uint8_t { no_changes, one_collection, other };

    HybridTime time{};
    Kind kind = Kind::no_changes;
    // With one_collection: the checksums of its name and of its database's scope.
    std::uint32_t collection_checksum = 0;
    std::uint32_t database_checksum = 0;
  };

  replication::LogIndex get_end_index() const { return first_index_ + summaries_.size(); }
  replication::LogIndex skip_entries(const Selector& selector, replication::LogIndex index) const;
  Task<> follow_log();
  Task<Status> summarize_next_entries();
  Task<Summary> summarize_entry(const replication::Entry& entry);

  Runtime& runtime_;
  replication::Replica& replica_;
  const std::string member_name_;
  const ChangeDecoder decode_;
  // Of summaries_.front(). Zero unless follow_log runs.
  replication::LogIndex first_index_ = 0;
  std::deque<Summary> summaries_;
  // follow_log runs until then, which is after the end of every wait.
  MonotonicTime stop_time_{};
  Condition extended_;
  TaskGroup tasks_;
};

}  // namespace waybill::messages
