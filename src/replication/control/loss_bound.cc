#include "replication/control/loss_bound.h"

#include "base/bytes.h"
#include "replication/core/election.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// The sealed body is index:8 term:8.
constexpr std::size_t body_bytes = sizeof(LogIndex) + sizeof(Term);

}  // namespace

Task<> LossBound::load() {
  auto read = [&file_system = context_.runtime.get_file_system(), path = path_] {
    return read_file(file_system, path);
  };
  const Result<std::string> bytes =
      co_await run_in_background(context_.runtime, ThreadPool::log, std::move(read));
  if (!bytes.ok()) co_return;
  const Result<std::string_view> body = unseal_bytes(*bytes);
  if (!body.ok() || body->size() != body_bytes) co_return;
  entry_ = {load_little_endian<LogIndex>(body->data()),
            Term{load_little_endian<std::uint64_t>(body->data() + sizeof(LogIndex))}};
}

Task<> LossBound::raise(EntryId entry) {
  if (is_log_current(entry_, entry)) co_return;
  entry_ = entry;
  std::string body;
  append_little_endian(body, entry.index);
  append_little_endian(body, entry.term);
  auto write = [&file_system = context_.runtime.get_file_system(), path = path_,
                bytes = seal_bytes(body)] { return replace_file(file_system, path, bytes); };
  const Status written =
      co_await run_in_background(context_.runtime, ThreadPool::log, std::move(write));
  if (!written.ok()) {
    WAYBILL_LOG(context_.runtime, warning, "loss_bound_not_stored", "{}", written.error().message);
  }
}

}  // namespace waybill::replication
