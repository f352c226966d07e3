#include "router/transaction/recovery_token.h"

#include "messages/transaction_id.h"
#include "router/protocol/arguments.h"

namespace waybill::router {
namespace {

// The token is {id: <binary>, coordinator: <binary>}, and drivers keep binary values exactly.
//
//   coordinator = shard_id:4 set_id:8 term:8      (little-endian)
constexpr std::size_t coordinator_bytes = 20;

}  // namespace

RecoveryToken RecoveryToken::make(const Transaction& transaction) {
  if (transaction.participants.empty()) return {transaction.id};
  const messages::Participant& first = transaction.participants.front();
  return {transaction.id, ShardId{first.shard().id()}, first.shard().set_id(), first.term()};
}

Result<RecoveryToken> RecoveryToken::parse(DocumentView document) {
  Arguments fields("recoveryToken", document);
  fields.require_fields({"id"});
  const ValueView id = fields.get_typed_value("id", BsonType::binary);
  const ValueView coordinator = fields.get_typed_value("coordinator", BsonType::binary);
  RETURN_IF_ERROR(fields.finish());
  if (!messages::TransactionId::parse(id.as_binary()) ||
      (!coordinator.is_missing() && coordinator.as_binary().size() != coordinator_bytes)) {
    return make_error(ErrorCode::bad_value, "recoveryToken is not one that a router has sent");
  }
  RecoveryToken token{std::string(id.as_binary())};
  if (coordinator.is_missing()) return token;
  const char* const bytes = coordinator.as_binary().data();
  token.coordinator = ShardId{load_little_endian<std::uint32_t>(bytes)};
  token.coordinator_set_id = load_little_endian<std::uint64_t>(bytes + 4);
  token.coordinator_term = load_little_endian<std::uint64_t>(bytes + 12);
  return token;
}

void RecoveryToken::append_to_reply(document::Builder& reply) const {
  reply.begin_document("recoveryToken").append_binary("id", transaction_id);
  if (has_coordinator()) {
    std::string bytes;
    append_little_endian(bytes, static_cast<std::uint32_t>(to_underlying(coordinator)));
    append_little_endian(bytes, coordinator_set_id);
    append_little_endian(bytes, coordinator_term);
    reply.append_binary("coordinator", bytes);
  }
  reply.end_nested();
}

}  // namespace waybill::router
