#pragma once

#include "router/context.h"
#include "router/transaction/transaction_registry.h"

namespace waybill::router {

inline TransactionRegistry::SessionKey make_session_key(const Context& context) {
  return {context.connection.user_name, std::string(context.request.session_id)};
}

// Returns messages::TransactionId::session. It names the user, so no other can end the transaction.
inline std::string encode_session(const Context& context) {
  std::string session(context.request.session_id);
  if (!context.connection.user_name.empty())
    append_little_endian(session, compute_checksum(context.connection.user_name));
  return session;
}

inline Error make_aborted_error(const Transaction& transaction) {
  return make_error(transaction.abort_code,
                    "Transaction with {{ txnNumber: {} }} has been aborted {}", transaction.number,
                    transaction.abort_cause);
}

inline Error make_committed_error(std::int64_t number) {
  return make_error(ErrorCode::transaction_committed,
                    "Transaction with {{ txnNumber: {} }} has been committed", number);
}

}  // namespace waybill::router
