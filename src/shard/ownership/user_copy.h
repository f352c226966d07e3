#pragma once

#include <map>
#include <string>

#include "messages/config_records.pb.h"
#include "messages/users_version.h"
#include "shard/state/log_entry.h"

namespace waybill::shard {

// The shard's applied copy of the config service's users. See messages.UserList.
class UserCopy {
 public:
  using Records = std::map<std::string, messages::UserRecord, std::less<>>;

  // True if a revocation has followed RequestHeader.users_version.
  bool is_stale(std::uint64_t users_version) const {
    return messages::is_users_version_stale(users_version, revocation_version_);
  }
  // Zero until the shard has received the users.
  std::uint64_t get_version() const { return version_; }
  const Records& get_records() const { return records_; }

  // Requires a key that starts with user_tag.
  Status apply_mutation(const Mutation& mutation);

 private:
  std::uint64_t version_ = 0;
  std::uint64_t revocation_version_ = 0;
  Records records_;
};

}  // namespace waybill::shard
