#pragma once

#include "messages/change_reader.h"
#include "shard/transaction/transaction_table.h"

namespace waybill::shard {

// Gives the readers of changes each participant's writes at their commit's time, although a later
// entry logs them. So all changes of a transaction have one time on every shard, and no stream or
// roll-forward has some of them without the others.
class LateCommits final : public messages::LateChanges {
 public:
  LateCommits(LogContext& context, const TransactionTable& transactions)
      : context_(context), transactions_(transactions) {}

  // messages::read_changes for this shard's documents.
  Task<Result<messages::ChangesReply>> read_changes(messages::ChangesRequest request,
                                                    const messages::ChangeTail& tail,
                                                    messages::GapReader has_gap) const;

  std::optional<replication::LogPosition> find_last_readable() const override;
  Task<Status> add_changes(const messages::ChangeSource& source, HybridTime after_time,
                           messages::ChangesReply& reply) const override;

 private:
  Task<> wait_for_prepared() const;

  LogContext& context_;
  const TransactionTable& transactions_;
};

}  // namespace waybill::shard
