#pragma once

#include <deque>

#include "simulation/client.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// Concurrent sessions that read and write skewed keys with every kind of command.
class DataWorkload {
 public:
  DataWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source,
               std::vector<std::string> collections);

  void start();
  // Abandons the commands in flight.
  void stop() { tasks_.cancel_all(); }

 private:
  using Command = Task<checker::History> (DataWorkload::*)(Client&);

  struct Parameters {
    int session_count = 0;
    // The sessions together issue at most about this many commands per second.
    int command_rate = 0;
    double hot_key_probability = 0;
    double follower_read_probability = 0;
    double pinned_router_probability = 0;
    double new_session_probability = 0;
    std::size_t max_padding_bytes = 0;
    // Of a document that internal messages carry in several fragments.
    double large_document_probability = 0;
  };

  Task<> run_session(Client& client);
  RetryPolicy draw_retry_policy();

  Task<checker::History> read_by_key(Client& client);
  Task<checker::History> read_by_id(Client& client);
  Task<checker::History> scan_documents(Client& client);
  Task<checker::History> aggregate_documents(Client& client);
  Task<checker::History> count_documents(Client& client);
  Task<checker::History> find_event(Client& client);
  Task<checker::History> insert_document(Client& client);
  Task<checker::History> append_event(Client& client);
  Task<checker::History> upsert_event(Client& client);
  Task<checker::History> remove_document(Client& client);
  Task<checker::History> write_batch(Client& client);
  Task<checker::History> write_without_key(Client& client);
  Task<checker::History> append_to_any(Client& client);
  Task<checker::History> update_many(Client& client);
  Task<checker::History> delete_many(Client& client);

  Task<checker::History> write_document(Client& client, checker::Action action, bool is_keyless);
  const std::string& draw_collection() { return random_.choose_element(collections_); }
  Key draw_key();
  std::vector<Key> draw_distinct_keys();
  Selection draw_selection();
  ReadOptions draw_read_options();
  WriteOptions draw_write_options();

  Cluster& cluster_;
  Recorder& recorder_;
  simulated_runtime::Random random_;
  std::vector<std::string> collections_;
  Parameters parameters_;
  WeightedChoice<Command> commands_;
  std::vector<Key> hot_keys_;
  std::optional<checker::Operation> last_single_write_;
  std::deque<Client> clients_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
