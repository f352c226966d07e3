#pragma once

#include "bench/session.h"

// The generator writes only to a collection that it has created. It records the UUID of each in the
// collection "waybill_bench" of the same database, so a later collection of that name is safe too.
namespace waybill::bench {

// Records the existing collection of `options` as created by the generator.
Task<Status> mark_collection(Session& session, const Options& options);

// Returns whether the collection of `options` exists. Fails if it exists and has no marker.
Task<Result<bool>> check_collection_marker(Session& session, const Options& options);

}  // namespace waybill::bench
