#pragma once

#include <deque>
#include <optional>

#include "messages/migration.pb.h"
#include "replication/replica_set_client.h"
#include "shard/options.h"

namespace waybill::shard {

// The recipient's end of a migration: the donor's chunks, in order. No request has a timeout, so
// bytes are sent again only if a connection has failed. A donor that no longer answers fails the
// ReplicaSetClient's calls.
class ChunkStream {
 public:
  // `request` names the migration and the transfer. Requests for the copy start at once, and fill
  // Options::migration_window_bytes at up to `bytes_per_second`; zero is unlimited.
  ChunkStream(Runtime& runtime, const Options& options, replication::ReplicaSetClient& donor,
              messages::FetchChunkRequest request, std::uint64_t bytes_per_second);

  // True until the copy is complete and every chunk that was requested for it has been taken.
  bool is_copying() const { return is_requesting_ || !fetches_.empty(); }
  // Makes the next request fetch the changes that remain behind the donor's fence.
  void require_fence() { request_.set_requires_fence(true); }

  // Returns the next chunk, and acknowledges the earlier ones. After the copy, each call makes one
  // request, for as many changes as the window holds.
  Task<Result<messages::FetchChunkReply>> take_chunk();

 private:
  using Fetch = std::optional<Result<messages::FetchChunkReply>>;

  Task<> run_requests();
  void start_fetch(std::uint64_t chunk_bytes);
  Task<> run_fetch(messages::FetchChunkRequest request, Fetch& fetch);
  void charge_bytes(std::int64_t byte_count);

  Runtime& runtime_;
  const Options& options_;
  replication::ReplicaSetClient& donor_;
  messages::FetchChunkRequest request_;
  std::uint64_t bytes_per_second_;
  MonotonicTime next_request_time_;
  // Started and not taken, in the order of their sequences.
  std::deque<Fetch> fetches_;
  bool is_requesting_ = true;
  Condition fetch_finished_;
  Condition chunk_taken_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
