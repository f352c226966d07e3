#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/context.h"
#include "rpc/server.h"

namespace waybill::config {

// Collects the last messages.ReportClaimRequest of each running shard member.
class ClaimReports {
 public:
  ClaimReports(const Context& context, rpc::Server& server);

  // Suspends until the running shards have had time to report to this process.
  Task<> wait_for_reports() const;
  // Returns the running shard members that own ranges of another config service.
  std::vector<messages::ReportClaimRequest> list_foreign_claims() const;
  // Returns the name of a running shard that owns ranges of this config service.
  std::optional<std::string> find_claimed_shard() const;

 private:
  struct Report {
    messages::ReportClaimRequest request;
    MonotonicTime expiry_time;
  };

  Task<Result<messages::ConfigAcknowledgement>> record_claim(
      const messages::ReportClaimRequest& request);
  bool is_foreign(const messages::ReportClaimRequest& request) const;

  const Context& context_;
  MonotonicTime start_time_;
  MonotonicTime cleanup_time_;
  // By member name.
  std::map<std::string, Report> reports_;
};

}  // namespace waybill::config
