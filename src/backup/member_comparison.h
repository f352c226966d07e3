#pragma once

#include <string>
#include <vector>

#include "backup/job.h"

namespace waybill::backup {

struct MemberDigest {
  std::string set_name;
  std::string member_name;
  Result<replication::DigestReply> reply;
};

// Has every member hash all of its data as of one hybrid time, while the cluster keeps serving.
// The members of one set are adjacent in the result.
Task<Result<std::vector<MemberDigest>>> compute_member_digests(ClusterAccess cluster);

// Fails unless every member has answered and the members of each set are identical.
Status check_member_digests(const std::vector<MemberDigest>& digests);

}  // namespace waybill::backup
