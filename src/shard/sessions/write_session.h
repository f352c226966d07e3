#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/recycled.h"
#include "shard/conversions.h"
#include "shard/ownership/catalog.h"
#include "shard/sessions/session_records.h"

namespace waybill::shard {

// The exactly-once state of one write command during one step of a WriteBatch.
class WriteSession {
 public:
  // What earlier requests did for a multi-document statement.
  struct IntervalResults {
    // Disjoint, in key order.
    std::vector<RetryRecord> records;
    // `records` holds all that overlap the requested keys below this one.
    std::string complete_below;
  };

  // Fails if the session's high-water mark refuses the transaction number. `inherited_mark`, if
  // given, stands in for a missing one.
  static Result<WriteSession> open(WriteBatch& write_batch, const Collection& collection,
                                   const messages::WriteIdentity& identity,
                                   const std::optional<HighWaterMark>& inherited_mark);
  // False if the shard had no mark of the session.
  bool has_stored_mark() const { return has_stored_mark_; }

  // Returns the recorded result of a single-document statement, if there is one.
  Result<std::optional<messages::StatementResult>> find_result(std::uint32_t statement_index);
  // The statement targeted the keys in [min, max), or only the key `min` if `max` is empty.
  void record_result(std::uint32_t statement_index, std::string_view min, std::string_view max,
                     const messages::StatementResult& result);

  Result<IntervalResults> find_interval_results(std::uint32_t statement_index,
                                                const KeyInterval& interval);
  void record_interval_result(std::uint32_t statement_index, const KeyInterval& interval,
                              const messages::StatementResult& result);

  // Returns the time of the last entry with a result of the command, if the mark has it.
  std::optional<HybridTime> find_result_time() const {
    if (mark_->result_time() == 0) return std::nullopt;
    return HybridTime{mark_->result_time()};
  }

  std::uint64_t get_attempt() const { return mark_->attempt(); }
  void raise_attempt(std::uint64_t attempt);

  // Stages the mark if it has changed. The step's entry must be appended next.
  void stage_mark();

 private:
  WriteSession(WriteBatch& write_batch, const Schema& schema,
               const messages::WriteIdentity& identity)
      : write_batch_(write_batch), schema_(schema), identity_(identity) {}

  // Returns false, with an empty mark_, if the session has neither a stored nor an inherited mark.
  Result<bool> load_mark(const std::optional<HighWaterMark>& inherited_mark);
  Status check_mark() const;
  std::string make_interval_record_id(std::uint32_t statement_index, std::string_view max) const;
  std::string make_key_of(std::string_view record_id) const;
  void stage_record(std::string record_id, const KeyInterval& interval,
                    const messages::StatementResult& result);

  WriteBatch& write_batch_;
  const Schema& schema_;
  const messages::WriteIdentity& identity_;
  Recycled<HighWaterMark> mark_;
  bool has_stored_mark_ = false;
  // The stored mark has the command's transaction number.
  bool is_repeat_ = false;
  bool is_changed_ = false;
  bool has_new_result_ = false;
};

}  // namespace waybill::shard
