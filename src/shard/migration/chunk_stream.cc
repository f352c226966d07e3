#include "shard/migration/chunk_stream.h"

#include <algorithm>

#include "messages/shard_methods.h"

namespace waybill::shard {

ChunkStream::ChunkStream(Runtime& runtime, const Options& options,
                         replication::ReplicaSetClient& donor, messages::FetchChunkRequest request,
                         std::uint64_t bytes_per_second)
    : runtime_(runtime),
      options_(options),
      donor_(donor),
      request_(std::move(request)),
      bytes_per_second_(bytes_per_second),
      next_request_time_(runtime.get_monotonic_time()),
      fetch_finished_(runtime),
      chunk_taken_(runtime),
      tasks_(runtime) {
  tasks_.spawn(run_requests());
}

void ChunkStream::charge_bytes(std::int64_t byte_count) {
  if (bytes_per_second_ == 0) return;
  next_request_time_ += Duration(1s) * byte_count / static_cast<std::int64_t>(bytes_per_second_);
}

Task<> ChunkStream::run_requests() {
  const std::uint64_t chunk_bytes = options_.migration_chunk_bytes;
  while (is_requesting_) {
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (fetches_.size() * chunk_bytes >= options_.migration_window_bytes) {
      co_await chunk_taken_.wait();
      // At most a second of a stall is made up, such as that of TCP's slow start.
      next_request_time_ = std::max(next_request_time_, runtime_.get_monotonic_time() - 1s);
    } else if (now < next_request_time_) {
      co_await chunk_taken_.wait(next_request_time_);
    } else {
      start_fetch(chunk_bytes);
      charge_bytes(static_cast<std::int64_t>(chunk_bytes));
    }
  }
}

void ChunkStream::start_fetch(std::uint64_t chunk_bytes) {
  request_.set_acknowledged_sequence(request_.sequence() - fetches_.size());
  request_.set_sequence(request_.sequence() + 1);
  request_.set_chunk_bytes(static_cast<std::uint32_t>(chunk_bytes));
  tasks_.spawn_inline(run_fetch(request_, fetches_.emplace_back()));
}

Task<> ChunkStream::run_fetch(messages::FetchChunkRequest request, Fetch& fetch) {
  Result<messages::FetchChunkReply> chunk = co_await donor_.call_primary_idempotent(
      messages::shard_methods::fetch_chunk, request, no_deadline);
  if (chunk.ok() && chunk->keys_size() != chunk->values_size()) {
    chunk = make_error(ErrorCode::protocol_error, "the donor sent {} values for {} keys",
                       chunk->values_size(), chunk->keys_size());
  }
  if (chunk.ok()) {
    charge_bytes(static_cast<std::int64_t>(chunk->ByteSizeLong()) - request.chunk_bytes());
  }
  fetch = std::move(chunk);
  fetch_finished_.notify_all();
}

Task<Result<messages::FetchChunkReply>> ChunkStream::take_chunk() {
  if (!is_copying()) start_fetch(options_.migration_window_bytes);
  while (fetches_.empty() || !fetches_.front()) co_await fetch_finished_.wait();
  Result<messages::FetchChunkReply> chunk = *std::move(fetches_.front());
  fetches_.pop_front();
  if (!chunk.ok() || chunk->holds_changes()) is_requesting_ = false;
  chunk_taken_.notify_all();
  co_return chunk;
}

}  // namespace waybill::shard
