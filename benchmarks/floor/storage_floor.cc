#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <memory>

#include "bench/key_distribution.h"
#include "floor.h"

namespace waybill::floor {
namespace {

std::unique_ptr<rocksdb::DB> open_database(const std::string& path) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(256 * mebibyte);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kLZ4Compression;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, path, &database);
  CHECK(status.ok(), "cannot open {}: {}", path, status.ToString());
  return std::unique_ptr<rocksdb::DB>(database);
}

struct CacheSlot {
  std::uint64_t number = UINT64_MAX;
  bool is_dirty = false;
  std::string document;
};

}  // namespace

StorageFloor measure_storage(const Options& options) {
  bench::Options workload;
  workload.document_count = options.document_count;
  const bench::ShipmentCodec codec(workload);
  const bench::KeyDistribution keys(workload, codec);
  bench::Random random(1);
  const auto choose_number = [&] { return keys.choose_index(random, 0, workload.document_count); };

  const std::unique_ptr<rocksdb::DB> database = open_database(options.directory + "/rocksdb");
  rocksdb::WriteOptions write_options;
  write_options.disableWAL = true;
  const auto put_document = [&](std::uint64_t number, const std::string& document) {
    CHECK(database->Put(write_options, codec.get_key(number).get_text(), document).ok());
  };
  const auto get_document = [&](std::uint64_t number, std::string& document) {
    CHECK(database->Get({}, codec.get_key(number).get_text(), &document).ok());
  };
  std::string document;
  for (std::uint64_t number = 0; number < workload.document_count; ++number) {
    document.clear();
    codec.append_shipment(document, number, codec.make_initial_state());
    put_document(number, document);
  }
  CHECK(database->CompactRange({}, nullptr, nullptr).ok());

  // Direct-mapped, with room for an eighth of the documents.
  std::vector<CacheSlot> cache(workload.document_count / 8 + 1);
  const auto run_cached_operation = [&] {
    const std::uint64_t number = choose_number();
    CacheSlot& slot = cache[number % cache.size()];
    if (slot.number != number) {
      if (std::exchange(slot.is_dirty, false)) put_document(slot.number, slot.document);
      get_document(number, slot.document);
      slot.number = number;
    }
    document = slot.document;
    if (random() % 5 != 0) return;
    ++slot.document.back();
    slot.is_dirty = true;
  };
  // The first pass fills the cache.
  measure_step_us(options.duration_seconds, run_cached_operation);
  StorageFloor result;
  result.mix_us = measure_step_us(options.duration_seconds, run_cached_operation);
  result.update_us = measure_step_us(options.duration_seconds, [&] {
    const std::uint64_t number = choose_number();
    get_document(number, document);
    ++document.back();
    put_document(number, document);
  });
  return result;
}

}  // namespace waybill::floor
