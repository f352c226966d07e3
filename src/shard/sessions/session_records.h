#pragma once

// Keys of high-water marks and retry records, and the rules for combining those of two shards.

#include <string>
#include <string_view>

#include "messages/config_records.pb.h"
#include "shard/records.pb.h"
#include "shard/state/storage_keys.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

inline constexpr std::size_t max_session_bytes = 64;

inline std::string make_high_water_mark_key(IncarnationId incarnation, std::string_view session) {
  return make_key(high_water_mark_tag, incarnation, session);
}
// The same, for a key that is only looked up.
inline storage::InlineKey make_mark_lookup_key(IncarnationId incarnation,
                                               std::string_view session) {
  return storage::InlineKey(make_key(high_water_mark_tag, incarnation), session);
}
std::string make_record_key(IncarnationId incarnation, std::string_view session,
                            std::string_view record_id);
// Returns the key of the mark of the session that owns a retry record.
std::string get_high_water_mark_key(std::string_view record_key);

// Returns nullopt if the session has no mark.
Result<std::optional<HighWaterMark>> read_high_water_mark(WriteBatch& write_batch,
                                                          std::string_view mark_key);

// True if `record` belongs to the transaction that `mark` can still answer.
bool is_record_current(const RetryRecord& record, const std::optional<HighWaterMark>& mark);

// Extends the mark's key bounds, if it has any, to the keys from `lowest` through `highest`.
void extend_key_bounds(HighWaterMark& mark, std::string_view lowest, std::string_view highest);
void clear_key_bounds(HighWaterMark& mark);
// False if no statement of the session has targeted a key in `interval`.
bool may_have_written(const HighWaterMark& mark, std::uint64_t key_version,
                      const document::KeyInterval& interval);

// Clears the fields that describe the mark's transaction, and sets `state`.
void clear_transaction(HighWaterMark& mark, HighWaterMark::State state);
// Returns `mark` after clear_transaction.
HighWaterMark seal_mark(HighWaterMark mark, HighWaterMark::State state);

HighWaterMark make_inherited_mark(const messages::SessionMark& source, std::int64_t logged_time_ms);

// Returns a mark that refuses and answers all that either argument does.
HighWaterMark merge_marks(HighWaterMark local, HighWaterMark incoming);
// Stages merge_marks, unless that changes nothing.
Status stage_merged_mark(WriteBatch& write_batch, std::string_view mark_key,
                         HighWaterMark incoming);

}  // namespace waybill::shard
