#include "config/reconciliation/claim_reports.h"

#include "messages/config_methods.h"

namespace waybill::config {
namespace {

constexpr Duration report_lifetime = 10s;
// After a power cut, a shard's report times out, and a second later it replaces the connection.
constexpr Duration first_report_timeout = 2s;

}  // namespace

ClaimReports::ClaimReports(const Context& context, rpc::Server& server)
    : context_(context), start_time_(context.runtime.get_monotonic_time()) {
  server.register_handler(messages::config_methods::report_claim,
                          [this](auto&& request) { return record_claim(request); });
}

Task<> ClaimReports::wait_for_reports() const {
  co_await sleep_until(context_.runtime, start_time_ + first_report_timeout);
}

std::vector<messages::ReportClaimRequest> ClaimReports::list_foreign_claims() const {
  std::vector<messages::ReportClaimRequest> claims;
  for (const auto& [name, report] : reports_) {
    if (is_foreign(report.request) && context_.runtime.get_monotonic_time() < report.expiry_time)
      claims.push_back(report.request);
  }
  return claims;
}

std::optional<std::string> ClaimReports::find_claimed_shard() const {
  for (const auto& [name, report] : reports_) {
    if (!is_foreign(report.request)) return report.request.shard_name();
  }
  return std::nullopt;
}

Task<Result<messages::ConfigAcknowledgement>> ClaimReports::record_claim(
    const messages::ReportClaimRequest& request) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (now >= cleanup_time_) {
    std::erase_if(reports_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
    cleanup_time_ = now + report_lifetime;
  }
  reports_[request.member_name()] = {request, now + report_lifetime};
  co_await sleep_for(context_.runtime, messages::config_methods::claim_report_interval);
  co_return messages::ConfigAcknowledgement();
}

bool ClaimReports::is_foreign(const messages::ReportClaimRequest& request) const {
  return request.config_set_id() != context_.log.get_replica().get_replica_set().id();
}

}  // namespace waybill::config
