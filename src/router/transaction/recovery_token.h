#pragma once

#include <string>

#include "base/result.h"
#include "document/builder.h"
#include "router/transaction/transaction.h"

namespace waybill::router {

// What another router needs to learn a transaction's outcome. Drivers return the last one that they
// received with each commit and abort.
struct RecoveryToken {
  static RecoveryToken make(const Transaction& transaction);
  static Result<RecoveryToken> parse(document::DocumentView document);
  // Appends the field `recoveryToken`.
  void append_to_reply(document::Builder& reply) const;

  bool has_coordinator() const { return coordinator_term != 0; }

  // An encoded messages::TransactionId.
  std::string transaction_id;
  // These are zero until the transaction has changed a document.
  ShardId coordinator{};
  std::uint64_t coordinator_set_id = 0;
  std::uint64_t coordinator_term = 0;
};

}  // namespace waybill::router
