#pragma once

#include <string>
#include <vector>

#include "document/builder.h"
#include "messages/settings.pb.h"

namespace waybill::node {

// Returns a sentence for each value of a setting that differs from the cluster's, or else from that
// of most nodes.
std::vector<std::string> find_setting_differences(const messages::ListSettingsReply& list);

// Appends the fields `settings` and `setting_differences` of `waybill cluster status --json`.
void append_settings(document::Builder& builder, const messages::ListSettingsReply& list);

}  // namespace waybill::node
