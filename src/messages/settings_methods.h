#pragma once

#include "base/time.h"
#include "messages/settings.pb.h"
#include "rpc/method.h"

namespace waybill::messages::settings_methods {

inline constexpr rpc::Method<PollSettingsRequest, ClusterSettings> poll_settings{
    410, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<ChangeSettingsRequest, ClusterSettings> change_settings{411};
inline constexpr rpc::Method<ListSettingsRequest, ListSettingsReply> list_settings{412};
// Every member of a replica set answers with its own copy.
inline constexpr rpc::Method<ListSettingsRequest, ClusterSettings> read_own_settings{417};

inline constexpr Duration poll_duration = 10s;
// Of a poll, beyond poll_duration.
inline constexpr Duration poll_timeout = 2s;

}  // namespace waybill::messages::settings_methods
