#pragma once

#include <span>
#include <string>
#include <vector>

#include "messages/config.pb.h"
#include "node/member_report.h"

namespace waybill::node {

struct Problem {
  // Requests fail or data is at risk, now or without further faults.
  bool is_critical = false;
  std::string message;

  bool operator==(const Problem&) const = default;
};

// `reports` are grouped by replica set. `catalog` is null if no config member has listed the
// shards. Returns the critical problems first.
std::vector<Problem> find_problems(std::span<const MemberReport> reports,
                                   const messages::ListShardsReply* catalog);

// Appends the field `problems` of `waybill cluster status --json`.
void append_problems(document::Builder& builder, std::span<const Problem> problems);

}  // namespace waybill::node
