#pragma once

#include <deque>

#include "checker/catalog_history.h"
#include "simulation/client.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// Operators who create, rename and drop collections, indexes, databases and users, while their
// routers' requests to the config service are delayed, repeated or left without a reply.
//
// The commands form rounds. Each has its own few names, so that they conflict often and its history
// stays short enough for checker/catalog_history.h.
class CatalogWorkload {
 public:
  CatalogWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source);

  void start();
  // Abandons the commands in flight, and delivers the retained requests.
  void stop();
  // Reads every name once more and checks each round. Requires a cluster that has recovered.
  Task<> finish();

 private:
  using Operation = checker::CatalogOperation;

  struct Round {
    // "<database>.<collection>". The first two are in one database.
    std::vector<std::string> collections;
    std::string user;
    std::vector<Operation> history;
    int command_count = 0;
    // Commands that are in flight or have an unknown outcome.
    int unknown_count = 0;
    // Failed user changes that no acknowledged command has followed yet, and when they failed.
    std::map<std::size_t, Duration> failure_times_by_index;
  };

  struct Command {
    std::string database;
    std::string json;
    std::vector<Operation> operations;
    // May create its collection first, whatever its outcome.
    bool may_create = false;
  };
  using Generator = Command (CatalogWorkload::*)(const Round&);

  Task<> run_operator(Client& client);
  Task<> disturb_commands();
  Round& select_round();
  Task<> run_command(Client& client, Round& round, Command command);
  // Returns false if the read failed.
  Task<bool> read_entry(Client& client, Round& round, std::string name);

  Command make_creation(const Round& round);
  Command make_drop(const Round& round);
  Command make_database_drop(const Round& round);
  Command make_rename(const Round& round);
  Command make_index_change(const Round& round);
  Command make_user_change(const Round& round);

  Cluster& cluster_;
  Recorder& recorder_;
  Runtime& runtime_;
  simulated_runtime::Random random_;
  bool is_enabled_;
  WeightedChoice<Generator> generators_;
  std::deque<Round> rounds_;
  std::deque<Client> clients_;
  std::deque<MessageRule> rules_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
