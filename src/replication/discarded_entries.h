#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/log/log.h"
#include "replication/member_context.h"

namespace waybill::replication {

// Returns the first entry of `log` that one of members.recoveries() has given up although a quorum
// may have acknowledged it. That is the log's base if the entry has been trimmed.
std::optional<LogIndex> find_given_up_index(const TermIndex& log, const ReplicaSet& members);

// The files in which a member keeps such entries after it has removed them from its log. Only an
// operator deletes them.
class DiscardedEntries {
 public:
  explicit DiscardedEntries(MemberContext& context);

  // Finds the files of earlier processes.
  void start();
  // Durably copies the entries of `log` from `first_index` on, unless none is a command. Returns
  // the number of commands. A repeat replaces the same files.
  Task<Result<std::size_t>> save_entries(std::shared_ptr<Log> log, LogIndex first_index);
  const std::vector<std::string>& get_paths() const { return paths_; }

 private:
  Task<> list_files();
  Task<> watch_files();

  MemberContext& context_;
  const std::string directory_;
  std::vector<std::string> paths_;
  Gauge& file_count_;
  Condition saved_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
