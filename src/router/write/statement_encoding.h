#pragma once

#include "query/update.h"
#include "router/dispatch/dispatcher.h"
#include "router/write/write_command.h"

namespace waybill::router {

// Sets everything but the statements.
void fill_write_request(const Dispatcher& dispatcher, const routing::RoutingTable& table,
                        ShardId shard, const WriteCommand& command,
                        messages::WriteRequest& request);
void fill_identity(const WriteIdentity& identity, messages::WriteIdentity& message);

// Fails if the results of `reply` do not fit `request`.
Status check_result_count(const messages::WriteReply& reply, const messages::WriteRequest& request);
// Turns such a reply into that error.
Result<messages::WriteReply> check_write_reply(Result<messages::WriteReply> reply,
                                               const messages::WriteRequest& request);

// Requires that the view's collation can be parsed.
document::Collation get_collation(const WriteStatement& statement, const CollectionView& view);

// query::select_point_key for the statement's filter and collation.
std::optional<query::PointKey> select_statement_key(const WriteStatement& statement,
                                                    const CollectionView& view,
                                                    std::string buffer = {});

// Sets the fields of update or delete statement `index` that do not depend on its target.
void encode_statement(WriteCommand& command, std::size_t index, const CollectionView& view,
                      messages::Statement& message);

// Returns the syntax error of statement `index`, for one that no shard is going to compile.
Task<Status> check_statement_syntax(Context& context, WriteCommand& command, std::size_t index);

enum class ShardKeyOrigin : std::uint8_t { client, generated };

struct InsertEncoding {
  Result<ShardKeyOrigin> origin;
  // The document is valid, but the pattern cannot extract its key.
  bool is_shard_key_error = false;
};

// Sets the fields of insert statement `index`, including its key.
InsertEncoding encode_insert(WriteCommand& command, std::size_t index,
                             const document::ShardKeyPattern& pattern,
                             messages::Statement& message);

// Sets a statement that records `value` under the command's session. Its result holds the first
// value that any router has recorded with that `index`.
void encode_session_value(const WriteCommand& command, const document::ShardKeyPattern& pattern,
                          std::size_t index, std::string value, messages::Statement& message);

// Sets the statement that proposes this router's GeneratedValues for the command. Its result holds
// those of the first router that proposed any.
void encode_base_proposal(WriteCommand& command, const document::ShardKeyPattern& pattern,
                          messages::Statement& message);

}  // namespace waybill::router
