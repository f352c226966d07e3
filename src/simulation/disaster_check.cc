#include "simulation/disaster_check.h"

namespace waybill::simulation {
namespace {

Task<> access_every_key(Cluster& cluster, Client& client,
                        const std::vector<std::string>& collections) {
  for (std::size_t index = 0; index < cluster.get_router_addresses().size(); ++index) {
    client.session.select_router(index);
    for (const std::string& collection : collections) {
      for (const CommandKind kind : {CommandKind::primary_read, CommandKind::follower_read}) {
        co_await client.reads.read_documents(collection, select_all(), {.kind = kind});
      }
      co_await client.writes.write_documents(collection, select_all().keys, checker::Action::upsert,
                                             {.is_ordered = false});
    }
  }
}

bool has_file_with(Process& member, const std::string& directory, std::string_view text) {
  return std::ranges::any_of(member.get_host().disk.capture_image(directory),
                             [text](const auto& file) {
                               return file.second && file.second->find(text) != std::string::npos;
                             });
}

bool has_stored_data(Process* member, std::uint64_t commit_index) {
  // Every replicated state holds the names of the members.
  if (has_file_with(*member, store_directory, "shard")) return true;
  // Before its first write-back, a member's copy of the documents is its whole log.
  return member->is_running() && member->get_status().first_index() == 1 &&
         member->get_status().last_index() >= commit_index &&
         has_file_with(*member, data_directory, "event_count");
}

}  // namespace

Task<> check_after_disaster(Cluster& cluster, Recorder& recorder, ReplicaMonitor& monitor,
                            std::vector<std::string> collections) {
  Runtime& runtime = cluster.get_client_runtime();
  Client client(cluster, recorder, {.max_attempt_count = 1, .max_time = 300ms});
  co_await sleep_for(runtime, 2s);
  co_await access_every_key(cluster, client, collections);
  for (Process* router : cluster.get_members("")) {
    router->kill();
    router->start();
  }
  co_await access_every_key(cluster, client, collections);
  // The config service may refuse.
  std::ignore = co_await cluster.register_shards(runtime.get_deadline_after(1s));
  co_await access_every_key(cluster, client, collections);
  for (const auto& [set_name, loss] : recorder.get_lost_sets()) {
    const auto has_copy = [commit_index = monitor.get_commit_index(set_name)](Process* member) {
      return has_stored_data(member, commit_index);
    };
    if (loss == SetLoss::corrupted &&
        std::ranges::none_of(cluster.get_members(set_name), has_copy)) {
      recorder.add_violation("last_copy", fmt::format("every member of {} has deleted its store{}",
                                                      set_name, describe_members(cluster)));
    }
  }
}

}  // namespace waybill::simulation
