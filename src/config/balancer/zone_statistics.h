#pragma once

#include <map>
#include <string>

#include "messages/config_records.pb.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// Divides one shard's part of a collection by zone, so that each zone can be balanced like a
// collection of its own. The keys outside `ranges` have the empty name. A zone of which the shard
// owns no key is absent. A segment that a zone's bound divides is counted in equal parts.
std::map<std::string, messages::CollectionStatistics> divide_by_zone(
    const messages::CollectionStatistics& statistics,
    const google::protobuf::RepeatedPtrField<messages::ZoneRange>& ranges);

}  // namespace waybill::config
