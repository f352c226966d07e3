#pragma once

#include "simulation/data_model.h"
#include "simulation/recorder.h"
#include "simulation/session.h"

namespace waybill::simulation {

struct WriteOptions {
  // Without a transaction number the command is sent once.
  bool is_retryable = true;
  // Uses findAndModify. Not for inserts.
  bool returns_document = false;
  // Uses select_id. Not for inserts.
  bool is_keyless = false;
  bool is_ordered = true;
  std::size_t padding_bytes = 0;
};

// Sends a session's writes and records them. Each method returns the recorded operations.
class WriteClient {
 public:
  WriteClient(Session& session, Recorder& recorder) : session_(session), recorder_(recorder) {}

  // One statement per key, in one command. Requires distinct keys, and only one with
  // options.returns_document. `action` is insert, append, upsert or remove.
  Task<checker::History> write_documents(std::string collection, std::vector<Key> keys,
                                         checker::Action action, WriteOptions options = {});
  // updateMany (append) or deleteMany (remove).
  Task<checker::History> write_many(std::string collection, Selection selection,
                                    checker::Action action);
  // findAndModify of the first selected document in the order of the JSON `sort`.
  Task<checker::History> append_to_any(std::string collection, Selection selection,
                                       std::string sort = "{}");
  Task<checker::History> drop_collection(std::string collection);
  // `collections` are all that the workload uses.
  Task<checker::History> drop_database(std::vector<std::string> collections);

  // The last command's result.
  const CommandResult& get_last_result() const { return result_; }

 private:
  std::size_t begin_write(const std::string& collection, Key key, checker::Action action,
                          checker::Event event, bool is_multi_document = false);
  Task<> send_command(std::string json, bool is_retryable);
  // Ends each operation by the command's top-level result.
  void end_writes(const std::vector<std::size_t>& indexes);
  void end_failed_write(std::size_t index, std::int32_t error_code, bool may_have_applied);
  void end_statements(const std::vector<std::size_t>& indexes, bool is_ordered);
  void record_match_counts(const std::vector<std::size_t>& indexes);
  void record_returned_document(std::size_t index);
  checker::History copy_operations(const std::vector<std::size_t>& indexes) const;

  Session& session_;
  Recorder& recorder_;
  CommandResult result_;
};

}  // namespace waybill::simulation
