#pragma once

#include <chrono>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"
#include "base/work_sizes.h"
#include "replication/options.h"

namespace waybill::shard {

struct Options {
  replication::Options replication;
  replication::ReplicaSet config_set;
  replication::ClientOptions client;

  // The longest that a request waits, if its header names no shorter timeout.
  Duration request_timeout = 10s;
  // How long a request waits for the shard to learn a newer version before shard_behind.
  Duration behind_timeout = 200ms;
  // Requests that may wait for a fence or a newer version; more are refused as overloaded.
  std::uint32_t max_queued_requests = 16384;
  // Requests from routers that may be in progress; more are refused as overloaded.
  std::uint32_t max_concurrent_requests = 32768;

  // A statement of at least this size is evaluated in the background, as is one on a document of
  // four times this size. An update of a document of this size is logged as an exact patch even if
  // the followers may have to read the disk for it.
  std::uint64_t large_document_bytes = 16 * kibibyte;

  // At least 1. A used slot takes about 100 bytes; see ShardKeyCache.
  std::uint32_t shard_key_cache_slots = 131072;

  // The most documents that a request loads by key at once. Each may have 16 MiB.
  std::uint32_t max_loaded_documents = 32;
  // The most keys that one step reads, checks or adds to indexes.
  std::uint32_t slice_documents = work_sizes::slice_item_count;
  // A log entry ends at this size, and a larger write is logged in fragments of it.
  std::uint64_t slice_bytes = work_sizes::slice_bytes;
  // The most documents whose entries an index build stages without suspending.
  std::uint32_t index_build_documents = 2048;
  // An index build sorts this many bytes of entries at a time.
  std::uint64_t index_sort_bytes = 16 * mebibyte;
  // An index build logs its position after this many documents, for a new primary to resume from.
  std::uint32_t index_checkpoint_documents = 131072;
  // A scan reads this many entries on the loop thread before it moves to a background thread. It
  // exceeds a cursor's default first batch of 101 documents.
  std::uint32_t inline_scan_entries = 128;
  // One batch of a scan ends at any of these limits.
  std::uint32_t scan_batch_entries = 16384;
  // Of the matches that the batch holds; the documents that it only examines do not count.
  std::uint64_t scan_batch_bytes = work_sizes::batch_bytes;
  Duration scan_batch_duration = 50ms;

  std::uint64_t migration_chunk_bytes = work_sizes::piece_bytes;
  // The most that is in transit from the donor, and the most that awaits its commit on the
  // recipient.
  std::uint64_t migration_window_bytes = 4 * mebibyte;
  // For a migration that names no limit. With zero, only the I/O budget paces it, which can double
  // the speed and exceed the latency target of writes. See journal/fast_moves.md.
  std::uint64_t migration_bytes_per_second = 64 * mebibyte;
  // For this long after a shard gains a range, writes skip the group commit delay, because those to
  // that range have already waited for the fence.
  Duration expedited_write_duration = 3ms;
  // The donor abandons a migration whose unshipped changes exceed this.
  std::uint64_t max_migration_backlog_bytes = 256 * mebibyte;
  // For the first request to the donor, each to the config service, and a previous migration to
  // end.
  Duration migration_call_timeout = 2s;
  // A donor whose fence is this old asks the config service to abort unless it has committed.
  Duration fence_decision_delay = 1s;
  // Pause before background work is tried again.
  Duration retry_delay = 50ms;

  // In logged time, which advances by session_sweep_interval with each sweep.
  Duration record_retention = std::chrono::minutes(30);
  Duration mark_retention = std::chrono::hours(24);
  Duration session_sweep_interval = std::chrono::minutes(1);
  std::uint32_t mark_chunk_count = 2048;

  // How long the primary keeps previous versions, and goes on recording them after the last use of
  // a snapshot. They may take an eighth of cache_bytes, or min_version_history_bytes.
  Duration snapshot_window = 65s;
  std::uint64_t min_version_history_bytes = 64 * mebibyte;
  // From a transaction's first write on the shard until its abort, unless its commit has begun.
  Duration transaction_lifetime = 60s;
  // A write outside transactions waits this long for an active one, and then aborts it.
  Duration transaction_lock_delay = 500ms;
  // How long a fence, a drop or a change of the schema waits for prepared transactions.
  Duration transaction_drain_timeout = 1s;

  // The entries of global indexes that writes have left are removed in batches after this delay.
  Duration entry_removal_delay = 200ms;
  // The pause between two sweeps for the entries that those removals have missed.
  Duration entry_sweep_interval = 5min;
  Duration transaction_prepare_timeout = 10s;
  // For each call that carries or asks for a decision.
  Duration transaction_call_timeout = 2s;
  // A participant that has no decision after this long asks for it.
  Duration transaction_resolve_delay = 500ms;
  // What one transaction, and all together, may write on the shard. A commit stages all of it in
  // one step, and one reply of changes can hold the commits of all.
  std::uint32_t max_transaction_documents = 10'000;
  std::uint64_t max_transaction_bytes = 32 * mebibyte;
  std::uint64_t max_total_transaction_bytes = 96 * mebibyte;

  // How often documents are deleted under TTL indexes.
  Duration document_expiry_interval = std::chrono::minutes(1);

  // A segment is divided when it exceeds 1 / target_segment_count of the shard's part of the
  // collection, within these bounds.
  std::uint32_t target_segment_count = 64;
  std::uint64_t min_segment_bytes = 32 * kibibyte;
  std::uint64_t max_segment_bytes = 64 * mebibyte;
  // A segment may exceed that up to 1 / large_segment_count of that part, because every checkpoint
  // and every report to the balancer lists all segments.
  std::uint32_t large_segment_count = 1024;
  // Load is reported for the last complete interval of this length.
  Duration statistics_interval = 2s;
  // How often changed segment sizes are logged, for a successor to start from.
  Duration statistics_checkpoint_interval = 10s;
  std::uint32_t load_sample_count = 256;
};

}  // namespace waybill::shard
