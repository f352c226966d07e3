#include "shard/ownership/user_copy.h"

#include "shard/conversions.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {

Status UserCopy::apply_mutation(const Mutation& mutation) {
  const std::string name = mutation.key.substr(user_tag.size());
  if (!mutation.value) {
    records_.erase(name);
  } else if (name.empty()) {
    ASSIGN_OR_RETURN(const auto versions, parse_record<messages::UserList>(*mutation.value));
    version_ = versions.version();
    revocation_version_ = versions.revocation_version();
  } else {
    ASSIGN_OR_RETURN(records_[name], parse_record<messages::UserRecord>(*mutation.value));
  }
  return {};
}

}  // namespace waybill::shard
