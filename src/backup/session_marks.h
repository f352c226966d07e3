#pragma once

// CollectionBackup.marks: the session marks of the writes that a backup holds.

#include <map>
#include <string>

#include "backup/manifest.pb.h"
#include "base/hybrid_clock.h"

namespace waybill::backup {

// The highest mark of each session. The ages are those at the time of one backup.
class SessionMarkSet {
 public:
  // `mark` was read `age` before that time. It is omitted if a shard would have expired it.
  void add_mark(messages::SessionMark mark, Duration age = {});
  // Adds the marks of `backup`, which is `age` older, and then replaces them with the set's.
  void merge_into(CollectionBackup& backup, Duration age = {});

 private:
  std::map<std::string, messages::SessionMark> marks_;
};

// In whole seconds. Requires start_time <= end_time.
inline Duration get_elapsed_time(HybridTime start_time, HybridTime end_time) {
  return (get_seconds(end_time) - get_seconds(start_time)) * 1s;
}

}  // namespace waybill::backup
