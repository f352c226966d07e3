#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "bench/options.h"
#include "bench/uri.h"
#include "document/builder.h"
#include "security/scram.h"
#include "wire/client.h"

namespace waybill::bench {

// What drivers do for one connection and its logical session: the handshake, session identifiers,
// transaction numbers, cluster time and retries. One command is in flight at a time.
class Session {
 public:
  enum class Kind : std::uint8_t { administration, get_more, read, follower_read, write };

  struct RetryCounts {
    std::uint64_t attempt_count = 0;
    // Commands with more than one retry. A driver without a timeout would have reported an error.
    std::uint64_t repeated_count = 0;
  };

  Session(Runtime& runtime, const Options& options, const Uri& uri, std::size_t home_router);

  // Returns the builder of the next command, whose first field is the command's name.
  document::Builder& begin_command();
  // Adds the fields of `kind` to the command and sends it. Retries until options.timeout_ms where a
  // driver may retry, through the next router. Fails unless the reply has ok: 1 and no write
  // errors. The reply is valid until the next command.
  Task<Result<document::DocumentView>> run_command(Kind kind, std::string_view database,
                                                   wire::DocumentSequence sequence = {});

  // Makes this session causally later than `other`.
  void advance_time(const Session& other);
  RetryCounts take_retry_counts() { return std::exchange(retry_counts_, {}); }

 private:
  enum class Retry : std::uint8_t { never, through_next_router, after_backoff };

  void append_common_fields(Kind kind, std::string_view database);
  void select_router(std::size_t router);
  void select_next_router(bool is_first_retry);
  void select_home_router();
  Task<Status> run_handshake(MonotonicTime deadline);
  Task<Status> authenticate(MonotonicTime deadline);
  // Sends a SASL command whose other fields are in `command`. Returns the reply.
  Task<Result<document::DocumentView>> run_sasl_step(document::Builder& command,
                                                     std::string payload, MonotonicTime deadline);
  // Also records the reply's times, and on failure whether the command may be retried.
  Result<document::DocumentView> parse_reply(Result<std::string_view> reply, Kind kind);

  Runtime& runtime_;
  const Options& options_;
  const Uri& uri_;
  std::size_t home_router_;
  std::size_t router_ = 0;
  MonotonicTime return_home_time_ = no_deadline;
  std::unique_ptr<wire::Client> client_;
  // The connection to another router, while a command tries the home router again.
  std::unique_ptr<wire::Client> substitute_client_;
  std::size_t substitute_router_ = 0;
  std::string id_;
  std::int64_t transaction_number_ = 0;
  std::uint64_t operation_time_ = 0;
  std::string cluster_time_;
  document::Builder builder_;
  std::string command_;
  Retry retry_ = Retry::never;
  RetryCounts retry_counts_;
};

// Returns a numeric field of a reply, or -1 if it is absent.
std::int64_t get_integer(document::DocumentView reply, std::string_view path);

// Calls `visit` for each document of a cursor reply and returns the cursor's identifier.
template <typename Visitor>
Result<std::int64_t> visit_batch(document::DocumentView reply, Visitor&& visit) {
  const document::ValueView cursor = reply.get("cursor");
  if (cursor.is_document()) {
    document::ValueView batch = cursor.as_document().get("firstBatch");
    if (batch.is_missing()) batch = cursor.as_document().get("nextBatch");
    const document::ValueView id = cursor.as_document().get("id");
    if (batch.is_array() && id.is_number()) {
      for (const auto& [index, value] : batch.as_document()) {
        visit(value.is_document() ? value.as_document() : document::DocumentView());
      }
      return id.to_int64();
    }
  }
  return make_error(ErrorCode::protocol_error, "the reply has no cursor.id or no batch");
}

// Runs the find command begun on `session` and calls `visit` for each document of every batch.
template <typename Visitor>
Task<Status> run_find(Session& session, Session::Kind kind, std::string_view database,
                      std::string_view collection, Visitor& visit) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await session.run_command(kind, database));
    CO_ASSIGN_OR_RETURN(const std::int64_t cursor_id, visit_batch(reply, visit));
    if (cursor_id == 0) co_return Status();
    session.begin_command()
        .append_int64("getMore", cursor_id)
        .append_string("collection", collection);
    kind = Session::Kind::get_more;
  }
}

}  // namespace waybill::bench
