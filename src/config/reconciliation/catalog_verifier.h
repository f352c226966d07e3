#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/context.h"

namespace waybill::config {

// Keeps a config service whose catalog was rolled back, lost or superseded from using it.
//
// Every shard logs the catalog's latest version, and refuses a history that lacks it. In each term,
// a shard gets no other request until it has accepted the history. A version has no effect on a
// shard, and is not acknowledged, until a quorum has logged it. After an election that may have
// lost entries, clients wait until the shards that have accepted the history intersect every such
// quorum. A catalog without shards has no such witness, and waits for an operator. So does one
// that the shards confirm, but that lacks a command which a running router has acknowledged.
//
// An old catalog asks the shards that it lists. So after a shard was added or removed, a quorum of
// the former list must log that change too, before it or a later version counts as logged.
class CatalogVerifier {
 public:
  explicit CatalogVerifier(const Context& context);

  // Bracket a term as primary.
  void start_tasks();
  void stop_tasks();

  // On any member. Fails like require_cluster, or with illegal_operation if a shard has shown that
  // the catalog is wrong.
  Status check_catalog() const;
  // On the primary: check_catalog, once enough shards have answered. Fails with timeout. Every
  // shard has logged each acknowledged revocation, so one shard's answer suffices for
  // `is_for_users`.
  Task<Status> wait_until_verified(MonotonicTime deadline, bool is_for_users = false);
  // Fails if the verification has outlasted its timeouts for lack of a quorum.
  Status check_verification_progress() const;
  bool is_verified() const { return is_verified_ && !is_refuted_; }
  // True while the catalog lists no shard that could confirm it, or a router contradicts it.
  bool awaits_consent() const { return awaits_consent_ && !is_refuted_; }
  void accept_empty_catalog();
  // Ends the wait for a shard whose data is lost.
  void exclude_lost_shard(std::string_view name);

  // Suspends until `shard` has accepted the history in this term and, with `needs_current_version`,
  // it and a quorum have logged the version at the time of the call.
  Task<Status> wait_for_shard(ShardId shard, bool needs_current_version);

  // Suspends until a quorum has logged the version at the time of the call. The shard `added_name`
  // does not count, because a catalog that lacks the version would not ask it. Fails with a timeout
  // that names the other shards.
  Task<Status> wait_for_witnesses(std::string_view added_name, MonotonicTime deadline);

  // Suspends until every shard has logged the revocations so far. Fails with a timeout that names
  // the others.
  Task<Status> wait_for_revocations(MonotonicTime deadline);

  // True if `shard` has logged the current version, and a quorum has not.
  bool awaits_second_shard(ShardId shard) const;

  // Waits briefly for every shard to log the current list of shards, which a recovery relies on.
  Task<> publish_shard_list();

 private:
  struct ShardState {
    // The last catalog version that the shard has logged in this term.
    std::optional<std::uint64_t> version;
    // Of the last list of shards that it has logged, unless that is to be sent again.
    std::optional<std::uint64_t> list_checksum;
    // The last UserList.version that the replica set users_set_id has logged in this term.
    std::uint64_t users_version = 0;
    std::uint64_t users_set_id = 0;
    // The highest version for which a request has waited.
    std::uint64_t required_version = 0;
    Status last_status;
    // The shard cannot say which version it has logged.
    bool is_excluded = false;
  };

  Task<> run_dispatch();
  Task<> run_verification();
  Task<> wait_for_consent();
  Task<> run_former_list_removal();
  Task<> run_shard_updates(ShardId shard);
  Task<Status> send_version(ShardId shard, ShardState& state);
  Task<> record_outdated_catalog(std::string cause);
  // Counts the shards that have logged `version` or a later one in this term.
  std::size_t count_shards_at(std::uint64_t version) const;
  // Empty once a quorum of `list` has logged its change. Otherwise its shards that have not.
  std::vector<ShardId> list_missing_witnesses(const FormerShardList& list) const;
  // The same for all former lists, as names.
  std::vector<std::string_view> list_missing_witnesses() const;
  // Zero unless the registered replica set of `shard` has logged the users in this term.
  std::uint64_t get_users_version(ShardId shard) const;
  bool has_logged_version(const messages::ShardRecord& shard, std::uint64_t version) const;
  // Makes `copy_count` more shards log `version` without a delay.
  void request_copies(std::uint64_t version, std::size_t copy_count);
  Error make_verification_timeout() const;
  std::vector<std::string> list_awaited_shards() const;
  std::uint64_t get_catalog_version() const;
  std::uint64_t get_config_set_id() const;

  const Context& context_;

  // The rest describes the current term as primary.
  std::map<ShardId, ShardState> shards_;
  bool is_verified_ = false;
  // Some shard has confirmed the catalog, and the wait for the others has timed out.
  bool has_timed_out_ = false;
  // A shard has refused the history. That is final only once this primary has committed it, because
  // a deposed one gets the same answer.
  bool is_refuted_ = false;
  bool awaits_consent_ = false;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace waybill::config
