#pragma once

#include <boost/container/deque.hpp>
#include <cstdint>
#include <optional>
#include <string>

#include "base/hybrid_clock.h"
#include "messages/shard.pb.h"
#include "router/dispatch/shard_partitioner.h"
#include "router/read/snapshot_lease.h"

namespace waybill::router {

// Documents that one stream has received and not yet returned.
class ScanBuffer {
 public:
  struct Entry {
    std::string sort_key;
    std::string document;
  };

  bool empty() const { return entries_.empty(); }
  std::size_t size() const { return entries_.size(); }
  std::size_t get_bytes() const { return bytes_; }
  const std::string& get_first_sort_key() const { return entries_.front().sort_key; }

  std::size_t count_entries_through(std::string_view sort_key) const {
    return std::ranges::count_if(entries_,
                                 [&](const Entry& entry) { return entry.sort_key <= sort_key; });
  }
  void append_entry(Entry entry);
  Entry take_first_entry();
  // Sorts the entries stably and keeps the first `limit`, or all if it is zero.
  void sort_entries(std::uint64_t limit);

 private:
  static std::size_t get_entry_bytes(const Entry& entry) {
    return sizeof(Entry) + entry.sort_key.size() + entry.document.size();
  }

  // Grows without moving its entries. Unlike std::deque, it allocates nothing while empty.
  boost::container::deque<Entry> entries_;
  std::size_t bytes_ = 0;
};

// The progress of a scan through the keys of one shard. If they move and no snapshot serves them,
// the stream ends and new streams continue from its position.
struct ScanStream {
  ShardPart part;
  // Absent before the first batch.
  std::optional<messages::ScanPosition> position;
  // A later batch must not come from a follower that is behind this time.
  HybridTime operation_time{};
  // Of the shard that sent `position`.
  ShardVersion position_version{};
  // Null unless a member keeps the state of `position`.
  std::unique_ptr<SnapshotLease> lease;
  // The shard has no more to send.
  bool is_complete = false;
  // The shard's order is not the requested one, so the buffer is sorted once it is complete.
  bool needs_sort = false;
  // Its last call failed.
  bool has_failed = false;
  // At most the documents that the shard has sent in the requested order.
  std::uint64_t sorted_count = 0;
  ScanBuffer buffer;
  // See Transaction::used_versions.
  std::shared_ptr<const std::pair<ShardId, std::uint64_t>> used_version;

  // True if the stream's next document cannot be known without another batch.
  bool needs_batch() const { return !is_complete && (buffer.empty() || needs_sort); }
  bool can_return_document() const { return !buffer.empty() && !needs_sort; }
};

}  // namespace waybill::router
