#include "shard/migration/copy_reader.h"

#include <utility>

#include "storage/range_reader.h"

namespace waybill::shard {

CopyReader::CopyReader(ShardContext& context, std::vector<storage::KeyRange> ranges)
    : context_(context), changed_(context.runtime), tasks_(context.runtime) {
  tasks_.spawn(run_reads(std::move(ranges)));
}

Task<> CopyReader::run_reads(std::vector<storage::KeyRange> ranges) {
  for (storage::KeyRange& range : ranges) {
    read_status_ = co_await read_range(std::move(range));
    if (!read_status_.ok()) break;
  }
  is_read_complete_ = read_status_.ok();
  changed_.notify_all();
}

Task<Status> CopyReader::read_range(storage::KeyRange range) {
  const Options& options = context_.options;
  storage::RangeReader reader(context_.store, std::move(range), options.migration_chunk_items,
                              options.migration_chunk_bytes);
  reader.avoid_loop_thread();
  while (!reader.is_complete()) {
    while (entry_bytes_ >= options.migration_chunk_bytes ||
           entries_.size() >= options.migration_chunk_items) {
      co_await changed_.wait();
    }
    is_reading_ = true;
    Result<std::vector<storage::KeyValue>> entries = co_await reader.read_chunk();
    is_reading_ = false;
    CO_RETURN_IF_ERROR(entries);
    for (storage::KeyValue& entry : *entries) {
      entry_bytes_ += entry.key.size() + entry.value.size();
      entries_.push_back(std::move(entry));
    }
    changed_.notify_all();
  }
  co_return Status();
}

Task<> CopyReader::wait_until_idle() {
  while (is_reading_) co_await changed_.wait();
}

Task<Result<std::vector<storage::KeyValue>>> CopyReader::take_entries(std::size_t max_bytes) {
  while (entries_.empty() && !is_read_complete_) {
    CO_RETURN_IF_ERROR(read_status_);
    co_await changed_.wait();
  }
  std::vector<storage::KeyValue> taken;
  std::size_t taken_bytes = 0;
  while (!entries_.empty() && taken_bytes < max_bytes &&
         taken.size() < context_.options.migration_chunk_items) {
    taken_bytes += entries_.front().key.size() + entries_.front().value.size();
    taken.push_back(std::move(entries_.front()));
    entries_.pop_front();
  }
  entry_bytes_ -= taken_bytes;
  changed_.notify_all();
  co_return taken;
}

}  // namespace waybill::shard
