// The methods of Store that move a key range as table files. A prototype for measurement: it
// supports neither secondary indexes, nor the memory engine, nor a crash or an abort during a move.

#include "runtime/executor.h"
#include "storage/store.h"

namespace waybill::storage {

Task<Result<std::string>> Store::export_table(KeyRange& range, std::size_t max_bytes) {
  const Snapshot snapshot = state_;
  const std::string path = get_staging_directory() + ".export";
  co_return co_await run_in_background(runtime_, Lane::read, [&]() -> Result<std::string> {
    std::size_t byte_count = 0;
    std::string next_key = range.end;
    RETURN_IF_ERROR(engine_->write_table(path, [&](const Visitor& add_entry) {
      const auto visit_entry = [&](std::string_view key, std::string_view value) {
        if (byte_count >= max_bytes) {
          next_key = key;
          return false;
        }
        byte_count += key.size() + value.size();
        return add_entry(key, value);
      };
      return snapshot.visit_range(range, Direction::ascending, visit_entry, ReadMode::blocking);
    }));
    range.begin = next_key;
    if (byte_count == 0) return std::string();
    return read_file(runtime_.get_file_system(), path);
  });
}

// A removal of the range that is still in a layer would hide the ingested keys.
Task<> Store::flush_range_removals() {
  if (write_back_deadline_ != no_deadline) std::ignore = co_await flush();
  const Mutex::Lock lock = co_await engine_mutex_.lock();
}

Task<> Store::write_received_table(std::string content) {
  table_paths_.push_back(fmt::format("{}.table{}", get_staging_directory(), table_paths_.size()));
  const std::string path = table_paths_.back();
  const Status status = co_await run_in_background(runtime_, Lane::read, [&] {
    return replace_file(runtime_.get_file_system(), path, content);
  });
  if (!status.ok()) stop_on_engine_error(status.error());
}

Task<Status> Store::apply_table_step(std::string_view key, std::string_view bytes) {
  if (key == begin_tables_key) table_tasks_.spawn(flush_range_removals());
  received_table_.append(bytes);
  if (key == end_table_key) table_tasks_.spawn(write_received_table(std::move(received_table_)));
  if (key != ingest_tables_key) co_return Status();
  co_await table_tasks_.wait_until_empty();
  const std::vector<std::string> paths = std::exchange(table_paths_, {});
  if (paths.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, Lane::read,
                                                [&] { return engine_->ingest_tables(paths); }));
  state_.base_ = create_owning_snapshot(engine_);
  co_return Status();
}

}  // namespace waybill::storage
