#include "node/spare_report.h"

#include "messages/failure_domain.h"
#include "node/settings.h"

namespace waybill::node {

void append_spare_fields(document::Builder& builder, const messages::ShardMember& spare,
                         std::string_view state) {
  builder.append_string("name", spare.name())
      .append_string("role", get_role_name(Role::spare))
      .append_string("state", state)
      .append_string("address", spare.address())
      .append_string("failure_domain", messages::get_failure_domain(spare));
  if (const auto address = parse_address(spare.address()); address.ok())
    builder.append_int32("port", address->port);
}

void append_replacements(document::Builder& builder, const messages::ListSparesReply& spares,
                         std::vector<Problem>& problems) {
  builder.begin_array("replacements");
  for (const messages::Replacement& replacement : spares.replacements()) {
    builder.begin_document("")
        .append_string("set", replacement.set_name())
        .append_string("dead_member", replacement.dead_member_name())
        .append_string("spare", replacement.spare().name())
        .end_nested();
    problems.push_back(
        {false, fmt::format("{} is replacing {} in {}", replacement.spare().name(),
                            replacement.dead_member_name(), replacement.set_name())});
  }
  builder.end_nested();
  for (const std::string& obstacle : spares.obstacles()) problems.push_back({false, obstacle});
}

}  // namespace waybill::node
