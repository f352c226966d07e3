#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulation/data_model.h"
#include "simulation/recorder.h"
#include "simulation/session.h"

namespace waybill::simulation {

// A document of config.chunks. The bounds are JSON.
struct Range {
  std::string min;
  std::string max;
  std::string shard;
};

struct CollectionLayout {
  // BSON.
  std::string shard_key;
  // In key order.
  std::vector<Range> ranges;
};

// Sends administration commands, which may fail for many valid reasons. It records a violation for
// an internal error. String parameters that name no object are JSON.
class AdministrationClient {
 public:
  AdministrationClient(Session& session, Recorder& recorder, Runtime& runtime)
      : session_(session), recorder_(recorder), runtime_(runtime) {}

  Task<CommandResult> shard_collection(std::string collection, std::string shard_key);
  Task<CommandResult> split_range(std::string collection, std::string middle);
  Task<CommandResult> split_at_median(std::string collection, std::string bound);
  Task<CommandResult> merge_ranges(std::string collection, std::string min, std::string max);
  // Moves the range from `min`, which is split off if necessary, to its upper bound.
  Task<CommandResult> move_range(std::string collection, std::string min, std::string shard);
  Task<CommandResult> create_index(std::string collection, std::string field);
  Task<CommandResult> create_expiry_index(std::string collection);
  Task<CommandResult> drop_index(std::string collection, std::string field);
  Task<CommandResult> run_command(std::string database, std::string json);

  // Returns nullopt if the collection is not sharded or a read fails.
  Task<std::optional<CollectionLayout>> read_layout(std::string collection);

 private:
  Task<CommandResult> run_on_collection(const char* command, std::string collection,
                                        std::string arguments);

  Session& session_;
  Recorder& recorder_;
  Runtime& runtime_;
};

}  // namespace waybill::simulation
