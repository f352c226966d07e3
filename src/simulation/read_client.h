#pragma once

#include "simulation/data_model.h"
#include "simulation/recorder.h"
#include "simulation/session.h"

namespace waybill::simulation {

struct ReadOptions {
  CommandKind kind = CommandKind::primary_read;
  // Zero: the server's default.
  int batch_size = 0;
  // The pause before each getMore.
  Duration batch_delay = 0s;
  // 1 or -1 sorts by sort_field; see get_field_value.
  int sort_direction = 0;
  std::string_view sort_field = "_id";
  // Zero: no limit. Not for aggregations.
  std::size_t limit = 0;
  bool uses_projection = false;
  // Reads through $match and $group, which also counts each document's copies.
  bool uses_aggregation = false;
};

// The documents that a cursor returned, in order, or the error that ended it.
struct CursorResult {
  std::vector<std::string> documents;
  bool is_complete = false;
  std::int32_t error_code = 0;
};

// Sends a find or aggregate command and every getMore that follows it.
Task<CursorResult> read_cursor(Session& session, Runtime& runtime, std::string database,
                               std::string json, ReadOptions options);

// Sends a session's reads and records one operation per selected key. Each method returns them.
class ReadClient {
 public:
  ReadClient(Session& session, Recorder& recorder, Runtime& runtime)
      : session_(session), recorder_(recorder), runtime_(runtime) {}

  Task<checker::History> read_documents(std::string collection, Selection selection,
                                        ReadOptions options);
  // Queries for an event of a write to `key` alone, which may use an index on `events`.
  Task<checker::History> find_event(std::string collection, Key key, checker::Event event,
                                    ReadOptions options);
  Task<checker::History> count_documents(std::string collection, Selection selection,
                                         CommandKind kind);

 private:
  std::vector<std::size_t> begin_reads(const std::string& collection, const std::vector<Key>& keys,
                                       CommandKind kind);
  void check_returned_keys(const CursorResult& result, const Selection& selection,
                           const ReadOptions& options);
  checker::Operation& end_read(std::size_t index, const CursorResult& result,
                               const ReadOptions& options);

  Session& session_;
  Recorder& recorder_;
  Runtime& runtime_;
};

}  // namespace waybill::simulation
