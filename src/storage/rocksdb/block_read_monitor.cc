#include "storage/rocksdb/block_read_monitor.h"

namespace waybill::storage {
namespace {

thread_local std::int64_t failed_block_read_count = 0;

class BlockReadMonitor final : public rocksdb::Statistics {
 public:
  BlockReadMonitor() { set_stats_level(rocksdb::kExceptHistogramOrTimers); }

  void recordTick(std::uint32_t ticker, std::uint64_t count) override {
    if (ticker == rocksdb::BLOCK_CACHE_MISS || ticker == rocksdb::NO_FILE_ERRORS) {
      failed_block_read_count += std::int64_t(count);
    }
    if (ticker == rocksdb::BLOCK_CACHE_ADD) failed_block_read_count -= std::int64_t(count);
  }

  // Nothing else is recorded.
  std::uint64_t getTickerCount(std::uint32_t /*ticker*/) const override { return 0; }
  std::uint64_t getAndResetTickerCount(std::uint32_t /*ticker*/) override { return 0; }
  void setTickerCount(std::uint32_t /*ticker*/, std::uint64_t /*count*/) override {}
  void histogramData(std::uint32_t /*type*/, rocksdb::HistogramData* /*data*/) const override {}
  void recordInHistogram(std::uint32_t /*type*/, std::uint64_t /*value*/) override {}
};

}  // namespace

std::shared_ptr<rocksdb::Statistics> make_block_read_monitor() {
  return std::make_shared<BlockReadMonitor>();
}

std::int64_t get_failed_block_read_count() { return failed_block_read_count; }

}  // namespace waybill::storage
