#pragma once

#include "replication/commit_evidence.pb.h"
#include "replication/entry.h"

namespace waybill::replication {

// Raises the bounds of `evidence` to those of `other`, and returns true if any rose. Evidence of
// another set replaces it.
bool merge_evidence(CommitEvidence& evidence, const CommitEvidence& other);

// True if a log of that set which ends at `last_position` lacks a committed entry.
bool lacks_committed_entry(const LogPosition& last_position, const CommitEvidence& evidence);

}  // namespace waybill::replication
