#pragma once

#include <functional>
#include <string_view>

#include "messages/changes.pb.h"
#include "replication/replica.h"
#include "replication/replica_set_client.h"
#include "runtime/memory_budget.h"

namespace waybill::messages {

// Served by shards and by the config service.
inline constexpr rpc::Method<ChangesRequest, ChangesReply> read_changes_method{
    180, WorkClass::bulk, rpc::Cancellation::at_any_time};

inline constexpr rpc::Method<ChangesRequest, WaitForChangesReply> wait_for_changes_method{
    460, WorkClass::bulk, rpc::Cancellation::at_any_time};

// The Error::detail of a change_stream_history_lost whose reader has seen entries that were given
// up.
inline constexpr std::string_view recovery_detail = "recovery";

Error make_recovery_error(std::string_view set_name);

// True if an entry of `time`, which some reader has seen, was given up.
inline bool is_given_up(const Recovery& recovery, HybridTime time) {
  return HybridTime{recovery.previous_time()} < time && time < HybridTime{recovery.time()};
}

// True if a reader that had reached `time` before `recovery` may have seen entries that were given
// up. Without a loss, the last surviving entry is at or after every time that the set has closed.
inline bool is_invalidated(const Recovery& recovery, HybridTime time) {
  if (!is_given_up(recovery, time)) return false;
  return recovery.has_logged_closed_times() || recovery.is_lossy() ||
         time > replication::get_reservation_end({.time = HybridTime{recovery.previous_time()}});
}

// Whether ChangesRequest.scope selects the collection `name`.
inline bool is_in_scope(std::string_view scope, std::string_view name) {
  const bool is_database = scope.find('.') + 1 == scope.size();
  return is_database ? name.starts_with(scope) : name == scope;
}

// Returns the scope that selects the database of the collection `name`.
inline std::string_view get_database_scope(std::string_view name) {
  return name.substr(0, name.find('.') + 1);
}

bool is_in_scope(const ChangesRequest& request, std::string_view name);

class ChangeTail;
class LateChanges;

struct ChangeSource {
  Runtime& runtime;
  replication::Replica& replica;
  const ChangesRequest& request;
  // Lets the request skip the entries without selected changes. May be null.
  const ChangeTail* tail = nullptr;
  // May be null.
  const LateChanges* late_changes = nullptr;
  // For the entries that are read, and for the fragments of large writes, with their changes.
  mutable MemoryCharge entry_charge{};
  mutable MemoryCharge fragment_charge{};
};

// The changes that take effect before the entry that logs them. The ChangeDecoder omits them.
class LateChanges {
 public:
  // Returns an applied entry after which such changes may yet be added, or nullopt if there is
  // none.
  virtual std::optional<replication::LogPosition> find_last_readable() const = 0;
  // Merges those after `after_time`, and through its complete_time, into `reply`.
  virtual Task<Status> add_changes(const ChangeSource& source, HybridTime after_time,
                                   ChangesReply& reply) const = 0;

 protected:
  ~LateChanges() = default;
};

// Appends the selected changes of one command to the reply, with their ordinals but without times.
using ChangeDecoder = Task<Status> (*)(const ChangeSource& source, std::string_view payload,
                                       ChangesReply& reply);

// Returns true if the history has a gap at the recovery that began the term.
using GapReader = std::function<Task<Result<bool>>(replication::Term term)>;

// Without `has_gap`, the history has no gaps.
Task<Result<ChangesReply>> read_changes(ChangeSource source, ChangeDecoder decode,
                                        GapReader has_gap = {});

// Where a reader's next request continues.
struct ChangeCursor {
  void advance(const ChangesReply& reply) { *this = {reply.next_index(), reply.last_entry_time()}; }
  void fill_request(ChangesRequest& request) const {
    request.set_next_index(next_index);
    request.set_last_entry_time(last_entry_time);
    request.set_accepts_no_index(true);
  }

  std::uint64_t next_index = 0;
  std::uint64_t last_entry_time = 0;
};

// Calls the primary, and each member if the primary's log cannot supply the changes. Fails with
// change_stream_history_lost only if every member has answered that it lacks them.
Task<Result<ChangesReply>> fetch_changes(Runtime& runtime, rpc::Client& client,
                                         replication::ReplicaSetClient& set, ChangesRequest request,
                                         MonotonicTime deadline);

}  // namespace waybill::messages
