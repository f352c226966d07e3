#pragma once

// The catalog's layout in the Store. Integers in keys are big-endian.
//
//   'C'                              ClusterRecord
//   'c' name                         CollectionRecord
//   'r' incarnation 'k' lower bound  RangeRecord
//   'r' incarnation 'v' shard id     ShardVersionRecord
//   's' shard id                     ShardRecord
//   'd' name                         DatabaseRecord
//   'g' migration id                 MigrationRecord
//   'u' name                         UserRecord
//   'm' name 0x00 session            MarkRecord

#include <functional>
#include <string_view>
#include <vector>

#include "config/catalog/catalog.h"
#include "storage/store/range_reader.h"

namespace waybill::config {

// Returns the writes that store `change`, which has not been applied to `catalog` yet.
storage::WriteBatch make_write_batch(const Catalog& catalog, const CatalogChange& change);

// Fails with unsupported_format if another release wrote the catalog.
Task<Result<Catalog>> load_catalog(storage::Store& store);
// As above, through a function that scans one unchanging state.
using ScanFunction = std::function<Task<Result<storage::ScanResult>>(const storage::ScanRequest&)>;
Task<Result<Catalog>> load_catalog(ScanFunction scan);
Status check_format_version(const ClusterRecord& cluster);

std::string make_mark_key(std::string_view collection, std::string_view session);

// Returns a reader of the stored session marks of one snapshot. An empty `collection` selects the
// marks of all names.
storage::RangeReader make_mark_reader(storage::Store& store, std::string_view collection,
                                      std::size_t chunk_size, std::string_view resume_key = {});
Task<Result<std::vector<MarkRecord>>> read_marks(storage::RangeReader& reader);

}  // namespace waybill::config
