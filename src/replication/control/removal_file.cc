#include "replication/control/removal_file.h"

#include "replication/log/format.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

std::string get_path(const MemberContext& context) {
  return context.options.directory + "/removed";
}

std::string get_retirement_path(const MemberContext& context) {
  return context.options.directory + "/retired";
}

}  // namespace

Task<std::optional<ReplicaSet>> read_removal(const MemberContext& context) {
  auto read = [&file_system = context.runtime.get_file_system(), path = get_path(context)] {
    return read_file(file_system, path);
  };
  const Result<std::string> bytes =
      co_await run_in_background(context.runtime, ThreadPool::log, std::move(read));
  if (!bytes.ok()) co_return std::nullopt;
  const Result<std::string_view> body = unseal_bytes(*bytes);
  ReplicaSet members;
  if (!body.ok() || !members.ParseFromString(std::string(*body))) co_return std::nullopt;
  co_return members;
}

Task<> write_removal(const MemberContext& context, ReplicaSet members) {
  auto write = [&file_system = context.runtime.get_file_system(), path = get_path(context),
                bytes = seal_bytes(members.SerializeAsString())] {
    return replace_file(file_system, path, bytes);
  };
  const Status written =
      co_await run_in_background(context.runtime, ThreadPool::log, std::move(write));
  if (!written.ok()) {
    WAYBILL_LOG(context.runtime, warning, "removal_not_stored", "{}", written.error().message);
  }
}

Task<Result<bool>> has_retirement_file(const MemberContext& context) {
  auto check = [&file_system = context.runtime.get_file_system(),
                path = get_retirement_path(context)] { return file_system.path_exists(path); };
  co_return co_await run_in_background(context.runtime, ThreadPool::log, std::move(check));
}

Task<Status> write_retirement_file(const MemberContext& context) {
  auto write = [&file_system = context.runtime.get_file_system(),
                path = get_retirement_path(context)] {
    return replace_file(file_system, path, "");
  };
  co_return co_await run_in_background(context.runtime, ThreadPool::log, std::move(write));
}

}  // namespace waybill::replication
