#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hybrid_clock.h"
#include "router/protocol/arguments.h"
#include "wire/message.h"

namespace waybill::router {

enum class ReadPreference : std::uint8_t {
  primary,
  primary_preferred,
  secondary,
  secondary_preferred,
  nearest,
};

// What $readPreference and readConcern ask of a read.
struct ReadSettings {
  ReadPreference preference = ReadPreference::primary;
  bool is_linearizable = false;
  // maxStalenessSeconds. Zero: the follower's own bound.
  std::uint32_t max_lag_ms = 0;
  HybridTime after_time{};
  // From the tag sets, as ReplicaSetClient::CallOptions::domains. Cursors share it.
  std::shared_ptr<const std::vector<std::string>> domains;
};

// What a command says about a transaction or a snapshot; see router/transaction.
struct TransactionFields {
  // It is false, which marks every command of a transaction.
  bool has_autocommit = false;
  bool is_start = false;
  // The rest is from readConcern.
  bool has_read_concern = false;
  bool has_after_time = false;
  bool is_snapshot_level = false;
  bool is_available_level = false;
  std::optional<HybridTime> at_time;
};

// The fields that all commands share. TrailerCache copies them from one request to another, and
// must redirect each view.
struct SharedFields {
  std::string_view database;
  // The 16 bytes of lsid.id, or none.
  std::string_view session_id;
  std::optional<std::int64_t> transaction_number;
  std::optional<Duration> max_time;
  HybridTime cluster_time{};
  ReadSettings read;
  TransactionFields transaction;
  // readConcern.level is present and is not "local".
  bool has_read_level = false;
  bool has_write_concern = false;
  // writeConcern.w, if it asks for more than a majority.
  ValueView unsatisfiable_write_concern;
  // writeConcern.wtimeout.
  std::optional<Duration> write_timeout;
  bool has_api_version = false;
  // apiStrict or apiDeprecationErrors. Version 1 deprecates nothing.
  bool has_api_option = false;
  bool is_api_strict = false;
};

// A command with its shared fields parsed. The views point into the frame.
struct Request : SharedFields {
  // The collection, or the database if the command names none.
  std::string_view get_namespace() const {
    return collection_name.empty() ? database : collection_name;
  }

  bool uses_snapshot() const {
    return transaction.has_autocommit || transaction.is_start || transaction.is_snapshot_level ||
           transaction.at_time.has_value();
  }

  DocumentView body;
  std::span<const wire::DocumentSequence> sequences;
  // The first field: the command's name, and usually a collection's name.
  std::string_view name;
  ValueView target;
  // "<database>.<collection>", for commands that name a collection.
  std::string collection_name;
  // The command's own fields.
  Arguments arguments;
};

// A request above max_inline_bytes, which background jobs share.
struct LargeRequest {
  std::string frame;
  // Points into `frame`.
  Result<wire::Message> message = wire::Message();
  Status validation;
};

// Validates the BSON of `message`.
Status validate_message(const wire::Message& message);
Status validate_sequences(const wire::Message& message);

// Fills `request` from a valid message, as far as it can if it fails.
Status parse_request(const wire::Message& message, Request& request);

// Fills `request` from the valid command document `body`. Keeps the shared fields that `body`
// omits.
Status parse_command_body(DocumentView body, Request& request);

// Sets the body, name, target and arguments of `request` from the fields of `body` before `end`,
// which is the start of a field other than the first. Returns false if one of them is shared.
bool parse_own_fields(DocumentView body, const char* end, Request& request);
bool is_shared_field(std::string_view name);

}  // namespace waybill::router
