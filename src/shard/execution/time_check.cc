#include "shard/execution/time_check.h"

#include <algorithm>
#include <cstring>

#include "document/bson.h"
#include "runtime/clock_checks.h"
#include "runtime/clock_verification.h"

namespace waybill::shard {
namespace {

using messages::RequestHeader;

// memmem takes linear time for any input.
bool contains_text(std::string_view bytes, std::string_view text) {
  return memmem(bytes.data(), bytes.size(), text.data(), text.size()) != nullptr;
}

bool contains_now(std::initializer_list<std::string_view> documents) {
  return std::ranges::any_of(documents, [](auto bytes) { return contains_text(bytes, "$$NOW"); });
}

// True if the router's time was this member's between `age` + `max_delay` and `age` ago.
bool agrees_with_router(Runtime& runtime, const RequestHeader& header, Duration age = {},
                        Duration max_delay = {}) {
  const bool is_confirmed = runtime.get_agreed_clock().is_confirmed();
  // A router of an earlier release sends no time.
  if (header.router_time_ms() == 0) return is_confirmed;
  const std::int64_t delay_ms =
      to_milliseconds(runtime.get_wall_time().time_since_epoch() - age) - header.router_time_ms();
  return (is_confirmed || header.router_clock() != RequestHeader::CLOCK_UNCONFIRMED) &&
         delay_ms >= -to_milliseconds(AgreedClock::max_difference) &&
         delay_ms <= to_milliseconds(AgreedClock::max_difference + max_delay);
}

}  // namespace

TimeUses find_time_uses(const messages::GetRequest& request) {
  return {contains_now({request.filter(), request.projection(), request.let_variables()})};
}

TimeUses find_time_uses(const messages::ScanRequest& request) {
  return {request.uses_router_time() || contains_now({request.filter(), request.projection(),
                                                      request.stages(), request.let_variables()})};
}

TimeUses find_time_uses(const messages::LocateRequest& request) {
  return {contains_now({request.filter(), request.let_variables()})};
}

TimeUses find_time_uses(const messages::WriteRequest& request) {
  TimeUses uses{contains_now({request.let_variables()})};
  for (const messages::Statement& statement : request.statements()) {
    if (statement.kind() == messages::STATEMENT_KIND_INSERT) continue;
    uses.has_now |=
        contains_now({statement.filter(), statement.array_filters(), statement.projection()});
    if (statement.is_pipeline()) {
      uses.has_now |= contains_now({statement.document()});
    } else {
      uses.has_current_date |= contains_text(statement.document(), "$currentDate");
    }
  }
  return uses;
}

bool may_use_time(const messages::WriteRequest& request) {
  // Only small texts are searched.
  constexpr std::size_t max_bytes = 1024;
  const auto may_have_variable = [](std::string_view bytes) {
    return bytes.size() > max_bytes || bytes.find('$') != std::string_view::npos;
  };
  if (request.statements_size() != 1 || may_have_variable(request.let_variables())) return true;
  const messages::Statement& statement = request.statements(0);
  if (statement.kind() == messages::STATEMENT_KIND_INSERT) return false;
  // Its `document` is not BSON.
  if (statement.kind() == messages::STATEMENT_KIND_RECORD_VALUE) return true;
  return statement.is_pipeline() || statement.document().size() > max_bytes ||
         may_have_variable(statement.filter()) || may_have_variable(statement.array_filters()) ||
         may_have_variable(statement.projection()) ||
         !document::DocumentView(statement.document()).get("$currentDate").is_missing();
}

Task<Status> confirm_time(Runtime& runtime, const RequestHeader& header, TimeUses uses) {
  const bool has_router_time = header.router_time_ms() != 0;
  const bool is_router_verified = header.router_clock() == RequestHeader::CLOCK_VERIFIED;
  const MonotonicTime arrival_time = runtime.get_monotonic_time();
  // A router waits for no request longer than the call's timeout.
  const Duration max_delay =
      is_router_verified ? std::min<Duration>(get_request_deadline(runtime) - arrival_time, 1min)
                         : Duration();
  const auto is_now_confirmed = [&](Duration age) {
    return !uses.has_now || !has_router_time || agrees_with_router(runtime, header, age, max_delay);
  };
  if (!uses.has_current_date && is_router_verified && is_now_confirmed({})) co_return Status();
  const MonotonicTime deadline = header.timeout_ms() == 0
                                     ? get_request_deadline(runtime)
                                     : arrival_time + header.timeout_ms() * 1ms;
  // The router may share this host, and have been paused with it.
  if (agrees_with_router(runtime, header)) {
    const Duration offset = runtime.get_wall_offset();
    // A round may correct the time meanwhile, which the peer then agrees with.
    if (co_await check_time_with_peer(runtime, deadline) &&
        std::chrono::abs(runtime.get_wall_offset() - offset) <= AgreedClock::tolerance) {
      co_return Status();
    }
  }
  const bool is_verified = co_await verify_agreed_clock(runtime, deadline);
  const Duration age = runtime.get_monotonic_time() - arrival_time;
  // Without a verification, two times that agree may be those of one host that was paused.
  const bool has_verified_time = is_verified || is_router_verified || !has_router_time;
  // Two verified times that differ leave open which one is right.
  const bool allows_now = !uses.has_now || (has_verified_time && is_now_confirmed(age)) ||
                          (is_router_verified && !is_verified);
  const bool allows_current_date = !uses.has_current_date || is_verified ||
                                   (has_verified_time && agrees_with_router(runtime, header, age));
  if (allows_now && allows_current_date) co_return Status();
  co_return make_error(has_router_time ? ErrorCode::clock_unconfirmed : ErrorCode::unavailable,
                       "no second clock confirms the time of {}: the router has {} ms and the "
                       "shard {} ms",
                       allows_now ? "$currentDate" : "$$NOW", header.router_time_ms(),
                       to_milliseconds(runtime.get_wall_time().time_since_epoch()));
}

}  // namespace waybill::shard
