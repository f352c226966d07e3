#include "replication/control/hard_state_file.h"

#include <algorithm>
#include <tuple>

#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// A slot's body is term:8 voted_name, padded with zeros, and ends with reserved_time:8. Release
// 0.2.0 ignores that time and writes zeros.
constexpr std::size_t slot_count = 2;
constexpr std::size_t slot_bytes = direct_io_alignment;

}  // namespace

Result<HardStateFile::Contents> HardStateFile::read_contents(FileSystem& file_system,
                                                             const std::string& directory,
                                                             bool use_direct_io) {
  const std::string path = directory + "/vote";
  // Creates the file, and syncs what a killed process left in the page cache.
  RETURN_IF_ERROR(truncate_file(file_system, path, slot_count * slot_bytes));
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, path));
  Contents contents;
  for (std::size_t slot = 0; slot < slot_count; ++slot) {
    const auto body = unseal_bytes(std::string_view(bytes).substr(slot * slot_bytes, slot_bytes));
    if (!body.ok() && body.error().code != ErrorCode::corruption) return body.error();
    if (!body.ok()) continue;
    const std::string_view name = body->substr(sizeof(Term));
    const HardState state{load_little_endian<Term>(body->data()),
                          std::string(name.substr(0, name.find('\0')))};
    const auto time = load_little_endian<HybridTime>(&body->back() + 1 - sizeof(HybridTime));
    if (std::tie(state, time) > std::tie(contents.state, contents.reserved_time)) {
      contents.state = state;
      contents.next_slot = (slot + 1) % slot_count;
    }
    contents.reserved_time = std::max(contents.reserved_time, time);
  }
  ASSIGN_OR_RETURN(SynchronousFile file, SynchronousFile::open(file_system, path, use_direct_io));
  contents.file = std::make_shared<SynchronousFile>(std::move(file));
  return contents;
}

Task<Status> HardStateFile::open() {
  auto read = [&file_system = runtime_.get_file_system(), directory = options_.directory,
               use_direct_io = options_.use_direct_io] {
    return read_contents(file_system, directory, use_direct_io);
  };
  CO_ASSIGN_OR_RETURN(contents_,
                      co_await run_in_background(runtime_, ThreadPool::log, std::move(read)));
  co_return Status();
}

Task<Status> HardStateFile::write_state(HardState state) {
  const Mutex::Lock lock = co_await mutex_.lock();
  Status status = co_await write_slot(state, contents_.reserved_time);
  while (!status.ok() && status.error().code == ErrorCode::out_of_disk_space) {
    co_await sleep_for(runtime_, options_.get_heartbeat_interval());
    status = co_await write_slot(state, contents_.reserved_time);
  }
  co_return status;
}

Task<Status> HardStateFile::raise_reserved_time(HybridTime time) {
  const Mutex::Lock lock = co_await mutex_.lock();
  if (time <= contents_.reserved_time) co_return Status();
  co_return co_await write_slot(contents_.state, time);
}

Task<Status> HardStateFile::write_slot(HardState state, HybridTime reserved_time) {
  const auto write = [ballast = ballast_, file = contents_.file,
                      offset = contents_.next_slot * slot_bytes, state, reserved_time] {
    std::string body;
    append_little_endian(body, state.term);
    body.append(state.voted_name).resize(slot_bytes - sealed_header_bytes - sizeof(HybridTime));
    append_little_endian(body, reserved_time);
    AlignedBuffer buffer;
    buffer.reset(slot_bytes).append(seal_bytes(body));
    return ballast->run_write(slot_bytes, storage::Ballast::Priority::availability,
                              [&] { return file->write_at(offset, buffer.get_bytes()); });
  };
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, ThreadPool::log, write));
  contents_.state = std::move(state);
  contents_.reserved_time = reserved_time;
  contents_.next_slot = (contents_.next_slot + 1) % slot_count;
  co_return Status();
}

}  // namespace waybill::replication
