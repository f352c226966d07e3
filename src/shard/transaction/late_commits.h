#pragma once

#include <map>
#include <string>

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
  // Waits briefly for the transactions that are prepared now. Those that remain are stalled.
  Task<> wait_for_prepared(const messages::ChangesRequest& request);
  // Ignores those in stalled_. Returns null if there is none.
  Transaction* find_oldest_prepared() const;
  // Moves the request's transactions that have ended from stalled_ to ended_.
  void find_ended_transactions(const messages::ChangesRequest& request);
  // Appends the late commits after `after_time` and through `end_time` that `is_selected` accepts.
  Task<Status> decode_commits(const messages::ChangeSource& source, HybridTime after_time,
                              HybridTime end_time,
                              std::function<bool(std::string_view transaction_id)> is_selected,
                              messages::ChangesReply& reply) const;
  Task<Status> add_overdue_changes(const messages::ChangeSource& source, HybridTime end_time,
                                   messages::ChangesReply& reply) const;

  LogContext& context_;
  const TransactionTable& transactions_;
  // Each request has its own copy of this object. Both hold StalledTransaction.after_time by id.
  std::map<std::string, HybridTime, std::less<>> stalled_;
  std::map<std::string, HybridTime, std::less<>> ended_;
};

}  // namespace waybill::shard
