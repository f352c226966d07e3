#pragma once

// A transaction's txnNumber and those of its session's retryable writes form one sequence. So a
// commit obeys and raises the session's high-water mark in each collection that it writes.

#include <map>
#include <optional>
#include <span>

#include "shard/ownership/schema.h"
#include "shard/sessions/session_records.h"
#include "shard/transaction/write_set.h"

namespace waybill::shard {

class SessionMarks {
 public:
  // `transaction_id` is a valid messages::TransactionId.
  SessionMarks(std::string_view transaction_id, std::span<const WriteSet::Write> writes);

  // Within a step: reads the stored marks. Returns false if one has a higher number.
  Result<bool> load_marks(WriteBatch& write_batch);
  // Within the step of a successful load_marks. A null schema of a write stages nothing for it.
  void stage_marks(WriteBatch& write_batch, std::span<const WriteSet::Write> writes,
                   std::span<const std::shared_ptr<const Schema>> schemas) const;
  // Estimates what stage_marks adds to an entry.
  std::size_t get_byte_count() const;

 private:
  std::string session_;
  std::int64_t transaction_number_ = 0;
  // Has each written incarnation. load_marks sets the values.
  std::map<IncarnationId, std::optional<HighWaterMark>> stored_marks_;
};

Error make_superseded_error();

}  // namespace waybill::shard
