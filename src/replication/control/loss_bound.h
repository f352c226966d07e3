#pragma once

#include <string>

#include "replication/log/format.h"
#include "replication/member_context.h"

namespace waybill::replication {

// For a member that knows or suspects that its disk has lost entries: an entry up to which it may
// have acknowledged them. Unlike the restart marker, it survives a reboot. It is never deleted,
// because it has no effect on a log that holds or outranks that entry.
class LossBound {
 public:
  LossBound(const MemberContext& context, const char* file_name)
      : context_(context), path_(context.options.directory + '/' + file_name) {}

  // Zero if the member knows of no loss.
  EntryId get_entry() const { return entry_; }
  // A file that cannot be read counts as missing.
  Task<> load();
  // No effect unless `entry` outranks the bound. Logs a failure to store it.
  Task<> raise(EntryId entry);

 private:
  const MemberContext& context_;
  std::string path_;
  EntryId entry_;
};

}  // namespace waybill::replication
