#pragma once

#include <deque>

#include "simulation/client.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// Operators who concurrently change ranges, collections, indexes and the topology.
class AdministrationWorkload {
 public:
  AdministrationWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                         std::vector<std::string> collections);

  // Shards and distributes most collections. The others are left to be created implicitly.
  Task<> create_collections();
  void start();
  // Abandons the commands in flight.
  void stop() { tasks_.cancel_all(); }

 private:
  using Command = Task<> (AdministrationWorkload::*)(Client&, std::string);

  struct Parameters {
    int operator_count = 0;
    Duration max_operator_pause{};
  };

  Task<> run_operator(Client& client);

  Task<> move_range(Client& client, std::string collection);
  Task<> split_range(Client& client, std::string collection);
  Task<> merge_ranges(Client& client, std::string collection);
  Task<> shard_collection(Client& client, std::string collection);
  Task<> recreate_collection(Client& client, std::string collection);
  Task<> drop_database(Client& client, std::string collection);
  Task<> change_index(Client& client, std::string collection);
  Task<> toggle_balancer(Client& client, std::string collection);
  Task<> add_shard(Client& client, std::string collection);
  Task<> remove_shard(Client& client, std::string collection);
  Task<> add_non_voting_member(Client& client, std::string collection);
  Task<> replace_member(Client& client, std::string collection);

  std::string draw_bound(const CollectionLayout& layout);

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random random_;
  std::vector<std::string> collections_;
  Parameters parameters_;
  WeightedChoice<Command> commands_;
  // Each kind of topology change happens at most once per run.
  bool has_added_shard_ = false;
  const Process* non_voting_member_ = nullptr;
  bool has_replaced_member_ = false;
  std::optional<std::string> removed_shard_;
  std::deque<Client> clients_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
