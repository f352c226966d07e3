#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/hybrid_clock.h"
#include "document/collation.h"
#include "messages/transaction.pb.h"
#include "router/auth/required_privilege.h"
#include "runtime/condition.h"

namespace waybill::router {

// What `create` and `createIndexes` have defined in a transaction.
struct PendingCollection {
  std::string options;
  document::Collation collation;
  // The documents of query::IndexSpecification.
  std::vector<std::string> indexes;
};

// What the commands of one transaction share on its router. Without an `id`, it is the snapshot of
// one read and of its cursor.
struct Transaction {
  enum class State : std::uint8_t {
    active,
    // The commit has been sent, and only the coordinator knows the outcome.
    committing,
    committed,
    // This router never sends its commit.
    aborted,
  };

  explicit Transaction(Runtime& runtime) : mutex(runtime), opened(runtime) {}

  // An encoded messages::TransactionId, once the snapshot has been opened.
  std::string id;
  std::int64_t number = 0;
  State state = State::active;
  // Completes "has been aborted".
  std::string abort_cause;
  ErrorCode abort_code = ErrorCode::no_such_transaction;
  MonotonicTime start_time;
  // When it is aborted if it is active, and otherwise forgotten.
  MonotonicTime expiry_time;
  // Held by each of its commands.
  Mutex mutex;
  // Of its statements. The commit requires them again.
  std::set<std::pair<security::Privilege, std::string>> required_privileges;

  // False until the first statement's shards have answered.
  bool has_snapshot_time = false;
  // The client chose the time, or every shard had answered before it.
  bool is_certain = false;
  HybridTime snapshot_time{};
  // Of the first statement's calls that wait for their shards. Notified when one ends.
  std::size_t opening_count = 0;
  Condition opened;
  // The applied times of the shards that first answered after snapshot_time.
  std::map<ShardId, HybridTime> late_times;
  // See messages::SnapshotContext.
  std::vector<std::uint32_t> opened_shard_ids;
  // Had no collection at snapshot_time.
  std::set<std::string, std::less<>> absent_names;
  // Those of them that have had exactly one collection since.
  std::set<std::string, std::less<>> created_names;

  // By name. Each is created before the first write to it, or else before the commit.
  std::map<std::string, PendingCollection, std::less<>> pending_collections;
  // The shard and the ScanPosition.write_set_version of each scan that may continue.
  std::vector<std::weak_ptr<const std::pair<ShardId, std::uint64_t>>> used_versions;
  // The statements of its completed write commands.
  std::uint32_t write_statement_count = 0;
  // Were sent a write, and so may hold locks.
  std::set<ShardId> written_shards;
  // Have changed documents. The first is the coordinator.
  std::vector<messages::Participant> participants;
  HybridTime commit_time{};
};

}  // namespace waybill::router
