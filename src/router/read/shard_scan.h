#pragma once

#include <string>
#include <vector>

#include "router/dispatch/dispatcher.h"
#include "router/global_index/candidates.h"
#include "router/read/document_source.h"
#include "router/read/key_windows.h"
#include "router/read/scan_stream.h"

namespace waybill::router {

class SpilledSort;

// The collection is not as the plan has assumed. See collection_source.h.
inline constexpr ErrorCode plan_needs_resolution{169};

// Reads the matching documents of a collection from its shards, merged in sort order. All progress
// is kept here, so the scan survives migrations and failovers. It fails with query_plan_killed if
// the collection is dropped or re-keyed after it has returned a document.
class ShardScan final : public DocumentSource {
 public:
  // What one shard did, for explain.
  struct ShardStatistics {
    // BSON.
    std::string plan;
    std::uint64_t returned_count = 0;
    std::uint64_t examined_keys = 0;
    std::uint64_t examined_documents = 0;
  };

  // `scan` has only the fields that QueryPlan::scan has, and a collation.
  ShardScan(Runtime& runtime, std::string collection_name, ReadSettings read,
            messages::ScanRequest scan, bool allows_disk_use);
  ~ShardScan() override;

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override;
  void allow_packing() override { allows_packing_ = true; }
  // Unless `flag` is null, a shard that the scan gives up on ends only its own part, and sets it.
  void allow_partial_results(std::shared_ptr<bool> flag) {
    partial_results_flag_ = std::move(flag);
  }
  // The scan then fails with plan_needs_resolution unless its collation is the collection's.
  void assume_default_collation() { assumes_default_collation_ = true; }
  // Lets the shards run `finishing_stages` while the collection's shard key is `pattern`.
  void finish_groups_on_shards(std::shared_ptr<const document::ShardKeyPattern> pattern,
                               std::string finishing_stages) {
    finishing_pattern_ = std::move(pattern);
    scan_.set_finishing_stages(std::move(finishing_stages));
  }
  Status check_document(std::string_view document) const override;
  bool is_exhausted() const override;
  std::size_t get_buffered_bytes() const override;

  // Reads just enough for each shard to report its plan.
  Task<Status> fetch_plans(Context& context);
  // Null unless the scan reads the candidates of a global index. They have no keys.
  const Candidates* get_candidates() const { return candidates_.get(); }
  // Empty unless scan.explain is set.
  const std::map<ShardId, ShardStatistics>& get_statistics() const { return statistics_; }

 private:
  struct BatchLimits {
    std::uint32_t max_documents = 0;
    std::uint32_t max_bytes = 0;
  };

  bool has_reached_limit() const { return scan_.limit() > 0 && returned_count_ >= scan_.limit(); }
  bool needs_round() const;
  bool needs_window() const;
  // Brings the streams up to the current routing table, then asks each that needs it for a batch.
  Task<Status> advance_streams(Context& context, Dispatcher& dispatcher, MemoryCharge& round_charge,
                               std::size_t requested_count);
  // Ends the streams whose last call failed, if the result may be partial. Returns false if none.
  bool abandon_failed_streams();
  Task<Status> plan_windows(Context& context);
  // Replaces windows_ if a global index serves the filter.
  Task<Status> look_up_candidates(Context& context, document::Collation collation);
  // True if a document beyond the truncated candidates may belong to the result.
  bool lacks_candidates() const;
  void open_window(ShardPartitioner& partitioner);
  bool reads_snapshot(const ScanStream& stream) const;
  // Replaces the streams whose keys have moved. Returns true if it has read shards' logs for that.
  Task<Result<bool>> repartition_streams(Context& context);
  std::vector<ScanStream*> select_streams(const Dispatcher& dispatcher);
  std::size_t count_incomplete_streams() const;
  QueryMemory::FetchSize get_round_size(const Options& options, std::size_t requested_count) const;
  Task<Status> run_round(Context& context, Dispatcher& dispatcher, std::size_t requested_count,
                         MemoryCharge round_charge);
  messages::ScanRequest make_request(const Dispatcher& dispatcher, const ScanStream& stream,
                                     BatchLimits limits) const;
  Task<Status> scan_batch(Context& context, Dispatcher& dispatcher, ScanStream& stream,
                          BatchLimits limits);
  Task<Status> get_batch(Dispatcher& dispatcher, ScanStream& stream, BatchLimits limits);
  Task<> accept_batch(ScanStream& stream, messages::ScanReply& reply);
  void return_documents(std::string documents, std::vector<std::string>& output);
  const std::string& get_window_filter() const {
    return windows_.is_divided() ? window_filter_ : filter_;
  }
  ReadSettings get_read_settings(const ScanStream& stream) const;
  Task<> sort_buffer(ScanStream& stream);
  // Moves the documents that a merge does not need in their own stream into one, and returns it.
  ScanStream* combine_buffers();
  Task<Status> sort_buffers(Context& context);
  // Moves every buffered document to spilled_sort_.
  Task<Status> spill_buffers(Context& context);
  void move_documents(std::size_t max_bytes, std::vector<std::string>& output);

  Runtime& runtime_;
  std::string collection_name_;
  ReadSettings read_;
  // Without its filter, which is filter_.
  messages::ScanRequest scan_;
  std::string filter_;
  // The shard key for which scan_.finishing_stages is valid.
  std::shared_ptr<const document::ShardKeyPattern> finishing_pattern_;

  CollectionView view_;
  bool is_planned_ = false;
  bool is_ordered_ = false;
  // Some stream has needed a sort on the router, so query_memory_bytes limits the buffers.
  bool has_unsorted_stream_ = false;
  bool allows_packing_ = false;
  bool allows_disk_use_;
  std::shared_ptr<bool> partial_results_flag_;
  bool assumes_default_collation_ = false;
  // The direction in which key order is the requested one, if there is one.
  std::optional<document::Direction> key_direction_;
  // Those not yet opened. The streams belong to the last one that was.
  KeyWindows windows_;
  std::string window_filter_;
  std::unique_ptr<Candidates> candidates_;
  // Of the last look-up. It rises while the candidates yield fewer documents than the limit.
  std::size_t lookup_entry_count_ = 0;
  // The latest time that any batch reported.
  HybridTime operation_time_{};
  // Every document in the intervals matches and nothing else reads the filter, so it is not sent.
  bool can_omit_filter_ = false;
  // Each interval is one document key, which a GetRequest reads from the shard's cache.
  bool reads_by_key_ = false;
  // The limit is probably reached in the first ranges, so the first windows have only those.
  bool begins_with_few_ranges_ = false;
  std::size_t opened_window_count_ = 0;
  std::vector<ScanStream> streams_;
  // Set once the buffers have exceeded their memory. It then receives all remaining documents.
  std::unique_ptr<SpilledSort> spilled_sort_;
  std::uint64_t returned_count_ = 0;
  std::map<ShardId, ShardStatistics> statistics_;
};

}  // namespace waybill::router
