#include "bench/session.h"

#include <algorithm>

#include "document/json.h"
#include "document/validation.h"
#include "security/scram.h"
#include "wire/reply.h"

namespace waybill::bench {
namespace {

using document::BsonType;
using document::DocumentView;
using document::ValueView;

// From the retryable reads specification.
constexpr std::array retryable_read_codes = {6,    7,     89,    91,    134,   189,  262,
                                             9001, 10107, 11600, 11602, 13435, 13436};
constexpr Duration retry_interval = 10ms;
constexpr Duration overload_backoff = 100ms;
// Returning to the first router keeps connections evenly spread after a fault.
constexpr Duration time_away_from_home = 2s;
// A migration or a drop may take far longer than a read or a write.
constexpr Duration administration_timeout = 10min;

Error convert_error(ValueView failure) {
  const DocumentView fields = failure.is_document() ? failure.as_document() : DocumentView();
  const ValueView message = fields.get("errmsg");
  return Error{ErrorCode{static_cast<std::int32_t>(get_integer(fields, "code"))},
               message.is_string() ? std::string(message.as_string()) : document::to_json(fields)};
}

std::string_view get_payload(DocumentView reply) {
  const ValueView payload = reply.get("payload");
  return payload.type() == BsonType::binary ? payload.as_binary() : "";
}

}  // namespace

std::int64_t get_integer(DocumentView reply, std::string_view path) {
  return wire::find_integer(reply, path).value_or(-1);
}

Session::Session(Runtime& runtime, const Options& options, const Uri& uri, std::size_t home_router)
    : runtime_(runtime), options_(options), uri_(uri), home_router_(home_router) {
  select_router(home_router);
  append_little_endian(id_, runtime.generate_random());
  append_little_endian(id_, runtime.generate_random());
  // The version and variant bits of a random UUID.
  id_[6] = static_cast<char>((id_[6] & 0x0F) | 0x40);
  id_[8] = static_cast<char>((id_[8] & 0x3F) | 0x80);
}

void Session::select_router(std::size_t router) {
  router_ = router % uri_.addresses.size();
  client_ = std::make_unique<wire::Client>(runtime_, uri_.addresses[router_],
                                           uri_.uses_tls ? Channel::client : Channel::plain);
  const bool is_home = router_ == home_router_ % uri_.addresses.size();
  return_home_time_ = is_home ? no_deadline : runtime_.get_deadline_after(time_away_from_home);
}

// Like a driver, the sessions spread a failed router's load over all others, and keep their
// connections to those while it is down.
void Session::select_next_router(bool is_first_retry) {
  const std::size_t router_count = uri_.addresses.size();
  if (substitute_client_) {
    select_router(substitute_router_);
    client_ = std::move(substitute_client_);
  } else if (is_first_retry && router_count > 2) {
    select_router(router_ + 1 + home_router_ / router_count % (router_count - 1));
  } else {
    select_router(router_ + 1);
  }
}

void Session::select_home_router() {
  substitute_router_ = router_;
  substitute_client_ = std::move(client_);
  select_router(home_router_);
}

void Session::advance_time(const Session& other) {
  operation_time_ = std::max(operation_time_, other.operation_time_);
  wire::advance_cluster_time(cluster_time_, DocumentView(other.cluster_time_).as_value());
}

document::Builder& Session::begin_command() {
  command_.clear();
  builder_ = document::Builder(std::move(command_));
  return builder_;
}

void Session::append_common_fields(Kind kind, std::string_view database) {
  if (kind == Kind::write) {
    builder_.append_int64("txnNumber", ++transaction_number_);
    builder_.begin_document("writeConcern").append_string("w", "majority").end_nested();
  } else if (kind == Kind::read || kind == Kind::follower_read) {
    builder_.begin_document("readConcern").append_string("level", "majority");
    if (kind == Kind::follower_read && operation_time_ != 0) {
      builder_.append_timestamp("afterClusterTime", operation_time_);
    }
    builder_.end_nested();
  }
  if (kind == Kind::follower_read) {
    builder_.begin_document("$readPreference").append_string("mode", "secondary").end_nested();
  }
  builder_.begin_document("lsid").append_binary("id", id_, document::uuid_binary_subtype);
  builder_.end_nested();
  if (!cluster_time_.empty()) builder_.append_document("$clusterTime", DocumentView(cluster_time_));
  builder_.append_string("$db", database);
}

Task<Status> Session::run_handshake(MonotonicTime deadline) {
  const std::string hello = document::make_document("{'hello': 1, '$db': 'admin'}");
  CO_RETURN_IF_ERROR(parse_reply(co_await client_->run_command(hello, deadline), Kind::read));
  if (uri_.user.empty()) co_return Status();
  co_return co_await authenticate(deadline);
}

Task<Result<DocumentView>> Session::run_sasl_step(document::Builder& command, std::string payload,
                                                  MonotonicTime deadline) {
  const std::string body = command.append_binary("payload", payload)
                               .append_string("$db", uri_.authentication_database)
                               .finish();
  co_return parse_reply(co_await client_->run_command(body, deadline), Kind::read);
}

Task<Status> Session::authenticate(MonotonicTime deadline) {
  std::string nonce;
  for (int word = 0; word < 3; ++word) append_little_endian(nonce, runtime_.generate_random());
  security::ScramClient scram(uri_.user, uri_.password, nonce);
  document::Builder first;
  first.append_int32("saslStart", 1).append_string("mechanism", security::scram_mechanism);
  first.begin_document("options").append_boolean("skipEmptyExchange", true).end_nested();
  CO_ASSIGN_OR_RETURN(const DocumentView challenge,
                      co_await run_sasl_step(first, scram.get_first_message(), deadline));
  // Like a driver's pool, the sessions derive the keys of their one password once.
  thread_local security::ScramKeyCache key_cache;
  CO_ASSIGN_OR_RETURN(const std::string proof,
                      scram.answer_challenge(get_payload(challenge), key_cache));
  document::Builder second;
  second.append_int32("saslContinue", 1)
      .append_value("conversationId", challenge.get("conversationId"));
  CO_ASSIGN_OR_RETURN(const DocumentView verdict, co_await run_sasl_step(second, proof, deadline));
  co_return scram.verify_server(get_payload(verdict));
}

Result<DocumentView> Session::parse_reply(Result<std::string_view> reply, Kind kind) {
  retry_ = Retry::never;
  if (!reply.ok()) {
    if (kind >= Kind::read) retry_ = Retry::through_next_router;
    return std::move(reply).error();
  }
  RETURN_IF_ERROR(document::validate_document(*reply));
  const DocumentView body(*reply);
  ValueView failure;
  bool is_ok = false;
  for (const auto& [name, value] : body) {
    if (name == "ok") {
      is_ok = value.is_truthy();
    } else if (name == "operationTime") {
      operation_time_ = std::max(operation_time_, wire::get_timestamp(value));
    } else if (name == "$clusterTime") {
      wire::advance_cluster_time(cluster_time_, value);
    } else if (name == "writeErrors" && value.is_array()) {
      failure = value.as_document().get("0");
    } else if (name == "writeConcernError") {
      failure = value;
    }
  }
  if (is_ok && failure.is_missing()) return body;

  Error error = convert_error(is_ok ? failure : body.as_value());
  const bool has_read_code =
      std::ranges::count(retryable_read_codes, static_cast<int>(error.code)) > 0;
  if (wire::has_error_label(body, "SystemOverloadedError") &&
      wire::has_error_label(body, "RetryableError")) {
    retry_ = Retry::after_backoff;
  } else if (kind == Kind::write ? wire::has_error_label(body, "RetryableWriteError")
                                 : kind >= Kind::read && has_read_code) {
    retry_ = Retry::through_next_router;
  }
  return error;
}

Task<Result<DocumentView>> Session::run_command(Kind kind, std::string_view database,
                                                wire::DocumentSequence sequence) {
  append_common_fields(kind, database);
  command_ = builder_.finish();
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  // A cursor exists only on the router that opened it.
  if (start_time > return_home_time_ && kind != Kind::get_more) select_home_router();
  const MonotonicTime deadline =
      start_time +
      (kind == Kind::administration ? administration_timeout : options_.timeout_ms * Duration(1ms));

  for (int retry_count = 0;; ++retry_count) {
    Status status;
    if (!client_->is_open()) status = co_await run_handshake(deadline);
    if (status.ok()) {
      substitute_client_.reset();
      Result<DocumentView> reply =
          parse_reply(co_await client_->run_command(command_, deadline, sequence), kind);
      if (reply.ok()) co_return reply;
      status = std::move(reply).error();
    } else {
      client_->close();
    }
    // An administration command is sent again only if the handshake failed, once per router.
    const bool has_tried_all_routers =
        std::cmp_greater_equal(retry_count + 1, uri_.addresses.size());
    if (retry_ == Retry::never || runtime_.get_monotonic_time() >= deadline ||
        (kind == Kind::administration && has_tried_all_routers) ||
        (retry_ == Retry::after_backoff && retry_count >= options_.max_overload_retry_count)) {
      co_return std::move(status).error();
    }
    if (retry_ == Retry::after_backoff) {
      const Duration max_backoff = overload_backoff * (1 << std::min(retry_count, 4));
      const MonotonicTime retry_time =
          runtime_.get_deadline_after(runtime_.generate_random_duration(0ms, max_backoff));
      // Like a driver, it reports the refusal if the back-off would outlast the timeout.
      if (retry_time >= deadline) co_return std::move(status).error();
      co_await sleep_until(runtime_, retry_time);
    } else {
      select_next_router(retry_count == 0);
      if (retry_count > 0) co_await sleep_for(runtime_, retry_interval * std::min(retry_count, 10));
    }
    ++retry_counts_.attempt_count;
    if (retry_count == 1) ++retry_counts_.repeated_count;
  }
}

}  // namespace waybill::bench
