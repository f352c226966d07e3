#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "node/member_report.h"

namespace waybill::cluster {

// Returns why stopping the members `names` could stop one of their sets, as sentences for
// operators. `reports` are of all members of those sets.
std::vector<std::string> find_stop_risks(std::span<const node::MemberReport> reports,
                                         const std::set<std::string>& names);

}  // namespace waybill::cluster
