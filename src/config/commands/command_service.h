#pragma once

#include <cstdint>
#include <string>

#include "config/commands/command_runner.h"
#include "config/context.h"
#include "config/operations/session_marks.h"
#include "rpc/server.h"

namespace waybill::config {

// Answers the requests that change the catalog. Their contracts are in config.proto.
class CommandService {
 public:
  // `balancer_round_count` outlives this object.
  CommandService(const Context& context, rpc::Server& server,
                 const std::uint64_t& balancer_round_count);

 private:
  using ChangeReply = Task<Result<messages::CollectionChangeReply>>;

  // Registers a member coroutine, behind the limit on waiting requests.
  template <typename Request, typename Reply>
  void add_handler(rpc::Server& server, rpc::Method<Request, Reply> method,
                   Task<Result<Reply>> (CommandService::*handler)(const Request&));
  // Registers a command that consists of a planner.
  template <typename Request>
  void add_planner(rpc::Server& server,
                   rpc::Method<Request, messages::ConfigAcknowledgement> method, CommandKind kind,
                   Plan (*planner)(const Catalog&, const Request&));
  template <typename Reply>
  Task<Result<Reply>> admit_request(std::size_t& waiting_count, Task<Result<Reply>> handler);
  Task<Result<messages::ConfigAcknowledgement>> acknowledge_command(CommandRunner::Command command);
  // Runs a command that leaves the collection `name` in existence.
  ChangeReply change_collection(const std::string& name, CommandRunner::Command command);
  // The same for `planner(const Collection&)`, if the request's reference is current at the start.
  template <typename Request, typename Planner>
  ChangeReply change_referenced(const Request& request, CommandKind kind, Planner planner,
                                std::string found_key = {});

  Task<Result<messages::ConfigAcknowledgement>> change_user(
      const messages::ChangeUserRequest& request);
  Task<Result<messages::ConfigAcknowledgement>> await_revocations(
      const messages::AwaitRevocationsRequest& request);
  Task<Result<messages::ConfirmShardReply>> confirm_shard_and_users(
      const messages::ConfirmShardRequest& request);
  Task<Result<messages::ConfigAcknowledgement>> drop_database(
      const messages::DropDatabaseRequest& request);
  ChangeReply create_collection(const messages::CreateCollectionRequest& request);
  ChangeReply shard_collection(const messages::ShardCollectionRequest& request);
  ChangeReply rename_collection(const messages::RenameCollectionRequest& request);
  ChangeReply create_indexes(const messages::CreateIndexesRequest& request);
  ChangeReply drop_indexes(const messages::DropIndexesRequest& request);
  ChangeReply modify_collection(const messages::ModifyCollectionRequest& request);
  ChangeReply split_ranges(const messages::SplitRangesRequest& request);
  ChangeReply merge_ranges(const messages::MergeRangesRequest& request);
  ChangeReply update_zone_range(const messages::UpdateZoneRangeRequest& request);
  ChangeReply move_range(const messages::MoveRangeRequest& request);
  Task<Result<messages::MigrationDecision>> decide_migration(
      const messages::DecideMigrationRequest& request);
  Task<Result<messages::ShardRecord>> add_shard(const messages::AddShardRequest& request);
  Task<Result<messages::RemoveShardReply>> remove_shard(
      const messages::RemoveShardRequest& request);
  Task<Result<messages::BalancerStatusReply>> configure_balancer(
      const messages::ConfigureBalancerRequest& request);

  Task<Result<messages::ClusterSettings>> change_settings(
      const messages::ChangeSettingsRequest& request);
  Task<Status> check_owners_answer(const messages::CollectionReference& reference);
  Task<Result<std::string>> find_median_key(const messages::SplitRangesRequest& request);
  MonotonicTime get_request_deadline() const;

  const Context& context_;
  const Catalog& catalog_;
  const std::uint64_t& balancer_round_count_;
  CommandRunner commands_;
  SessionMarks marks_;
  std::size_t waiting_command_count_ = 0;
  // Clients' writes cause these requests, so they have a limit of their own.
  std::size_t waiting_mark_request_count_ = 0;
};

}  // namespace waybill::config
