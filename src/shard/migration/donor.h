#pragma once

#include <memory>
#include <span>

#include "messages/migration.pb.h"
#include "shard/migration/donation.h"
#include "shard/migration/migration_resolver.h"

namespace waybill::shard {

// Answers the recipient of a migration. The contracts are in messages/migration.proto.
class Donor {
 public:
  Donor(ShardContext& context, MigrationResolver& resolver)
      : context_(context), resolver_(resolver), releases_(context.runtime) {}

  Task<Result<messages::BeginDonationReply>> begin_donation(
      const messages::BeginDonationRequest& request);
  Task<Result<messages::FetchChunkReply>> fetch_chunk(const messages::FetchChunkRequest& request);

  // See StateMachine::Listener::observe_commit.
  void observe_commit(std::span<const Mutation> mutations);
  // The primary's task that frees the donation of a finished migration. It never returns.
  Task<> run_release();
  // A donation must not outlast the primary's term, because a follower collects no changes.
  void end_donation();

 private:
  struct Transfer {
    Transfer(ShardContext& context, const Collection& collection,
             const messages::BeginDonationRequest& begin_request);

    messages::BeginDonationRequest request;
    std::uint64_t donation_id;
    Donation donation;
    // Held by a fetch, so that its duplicate waits for last_chunk.
    Mutex mutex;
    std::uint64_t last_sequence = 0;
    messages::FetchChunkReply last_chunk;
    bool is_fenced = false;
  };

  static Task<> release_transfer(std::shared_ptr<Transfer> transfer);
  Result<const Collection*> check_donation(const messages::BeginDonationRequest& request) const;
  Status check_current(const std::shared_ptr<Transfer>& transfer) const;
  Task<Status> commit_fence(const std::shared_ptr<Transfer>& transfer);

  ShardContext& context_;
  MigrationResolver& resolver_;
  // Shared with the fetches in progress.
  std::shared_ptr<Transfer> transfer_;
  TaskGroup releases_;
};

}  // namespace waybill::shard
