#pragma once

#include "messages/load_marks.pb.h"
#include "messages/lost_ranges.h"

namespace waybill::messages::shard_methods {

inline constexpr rpc::Method<LoadMarksRequest, Acknowledgement> load_marks{610, WorkClass::bulk};

}  // namespace waybill::messages::shard_methods
