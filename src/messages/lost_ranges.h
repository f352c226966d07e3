#pragma once

#include <string_view>
#include <vector>

#include "base/result.h"
#include "messages/interval_sets.h"
#include "messages/lost_ranges.pb.h"
#include "messages/shard_administration.pb.h"
#include "rpc/method.h"

namespace waybill::messages {

namespace shard_methods {

inline constexpr rpc::Method<ListLostRangesRequest, ListLostRangesReply> list_lost_ranges{440};
inline constexpr rpc::Method<BeginLoadRequest, BeginLoadReply> begin_load{441, WorkClass::bulk};
inline constexpr rpc::Method<LoadDocumentsRequest, LoadDocumentsReply> load_documents{
    442, WorkClass::bulk};
inline constexpr rpc::Method<FinishLoadRequest, Acknowledgement> finish_load{443};

}  // namespace shard_methods

// Returns the keys that a load without BeginLoadRequest.replaces_outdated fills.
inline std::vector<document::KeyInterval> get_load_intervals(const LostRanges& ranges) {
  return document::subtract_interval_sets(decode_interval_set(ranges.intervals()),
                                          decode_interval_set(ranges.outdated_intervals()));
}

// The refusal of a request that touches a lost range. Drivers do not retry its code.
inline Error make_lost_range_error(std::string_view shard_name, std::string_view collection_name) {
  return make_error(ErrorCode::range_lost,
                    "{0} has lost documents of {1}. Load them with 'waybill restore --shard {0}', "
                    "or give them up with 'waybill cluster accept-loss {0} --ranges'",
                    shard_name, collection_name);
}

}  // namespace waybill::messages
