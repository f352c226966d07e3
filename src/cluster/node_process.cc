#include "cluster/node_process.h"

#include <linux/magic.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <filesystem>

#include "cluster/host_limits.h"
#include "cluster/process.h"
#include "node/node.h"
#include "runtime/executor.h"
#include "runtime/file_system.h"
#include "runtime/real/crash_report.h"
#include "runtime/real/resource_shortage.h"
#include "runtime/real/socket_address.h"
#include "storage/rocksdb/rocksdb_engine.h"

namespace waybill::cluster {
namespace {

bool is_loopback(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(address.get())->sin6_addr);
  }
  const auto* ipv4 = reinterpret_cast<const sockaddr_in*>(address.get());
  return ntohl(ipv4->sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

Status require_loopback(std::string_view setting_name, const std::string& address) {
  if (address.empty()) return {};
  ASSIGN_OR_RETURN(const HostAndPort host_and_port, parse_address(address));
  ASSIGN_OR_RETURN(const SocketAddress resolved, resolve_address(host_and_port, false));
  if (is_loopback(resolved)) return {};
  return make_error(ErrorCode::invalid_options,
                    "setting '{}': {} is not a loopback address, so credentials_directory is "
                    "required; 'waybill generate-credentials' creates one",
                    setting_name, address);
}

// A marker that survived a reboot, or that another user wrote, could validate an old disk. A
// missing `path` is judged by its nearest existing ancestor, whose file system it will be created
// on.
Status check_marker_directory(FileSystem& file_system, const std::string& path) {
  std::error_code ignored_error;
  std::filesystem::path existing_path = std::filesystem::absolute(path, ignored_error);
  while (existing_path.has_relative_path()) {
    ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(existing_path));
    if (exists) break;
    existing_path = existing_path.parent_path();
  }
  struct statfs volume{};
  if (statfs(existing_path.c_str(), &volume) != 0) {
    return make_system_error("check marker_directory", path);
  }
  if (volume.f_type != TMPFS_MAGIC && volume.f_type != RAMFS_MAGIC) {
    return make_error(ErrorCode::invalid_options,
                      "setting 'marker_directory': {} must be on tmpfs, like /dev/shm or /run",
                      path);
  }
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) {
    return errno == ENOENT ? Status() : make_system_error("check marker_directory", path);
  }
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::invalid_options,
                      "setting 'marker_directory': {} belongs to user {}, expected user {}", path,
                      status.st_uid, geteuid());
  }
  return {};
}

Status prepare_marker_directory(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(path));
  RETURN_IF_ERROR(file_system.create_directories(path));
  if (!exists && chmod(path.c_str(), S_IRWXU) != 0) {
    return make_system_error("prepare marker_directory", path);
  }
  return check_marker_directory(file_system, path);
}

Status require_node_certificate(const security::Credentials& credentials) {
  if (!credentials.is_read_only) return {};
  return make_error(ErrorCode::invalid_options, "{} is read-only, so no node can use it",
                    credentials.internal_tls.certificate_file);
}

Status enable_tls(RealRuntime& runtime, const security::Credentials& credentials) {
  RETURN_IF_ERROR(runtime.enable_tls(Channel::internal, credentials.internal_tls));
  return runtime.enable_tls(Channel::client, credentials.client_tls);
}

Status reload_credentials(RealRuntime& runtime, node::Node& node) {
  ASSIGN_OR_RETURN(const security::Credentials credentials,
                   security::load_credentials(runtime, node.get_settings().credentials_directory));
  RETURN_IF_ERROR(require_node_certificate(credentials));
  RETURN_IF_ERROR(check_validity(credentials.validity, runtime.read_host_clock()));
  RETURN_IF_ERROR(security::verify_credentials(runtime.get_file_system(), credentials));
  RETURN_IF_ERROR(enable_tls(runtime, credentials));
  node.update_credentials(credentials.monitoring_token, credentials.validity.end);
  return {};
}

// Reloads the files once they have changed and have then stayed the same for one interval, so that
// a copy in progress is not used. `loaded_checksum` precedes the start's read of them.
Task<> follow_credentials(RealRuntime& runtime, node::Node& node, std::uint64_t loaded_checksum) {
  constexpr Duration interval = 1s;
  const auto compute_checksum = [&file_system = runtime.get_file_system(),
                                 directory = node.get_settings().credentials_directory] {
    return security::compute_credentials_checksum(file_system, directory);
  };
  std::uint64_t previous_checksum = loaded_checksum;
  std::uint64_t refused_checksum = loaded_checksum;
  while (true) {
    co_await sleep_for(runtime, interval);
    const std::uint64_t checksum =
        co_await run_in_background(runtime, ThreadPool::maintenance, compute_checksum);
    if (std::exchange(previous_checksum, checksum) != checksum || checksum == loaded_checksum)
      continue;
    // A wrong mode or clock can be corrected without a change of the content.
    if (const Status status = reload_credentials(runtime, node); status.ok()) {
      loaded_checksum = checksum;
      WAYBILL_LOG(runtime, info, "credentials_reloaded", "new connections use them");
    } else if (std::exchange(refused_checksum, checksum) != checksum) {
      WAYBILL_LOG(runtime, error, "credentials_refused", "the former ones stay in use: {}",
                  status.error().message);
    }
  }
}

Status configure_security(RealRuntime& runtime, node::Settings& settings) {
  ASSIGN_OR_RETURN(const auto credentials, enable_credentials(runtime, settings));
  if (credentials) {
    RETURN_IF_ERROR(require_node_certificate(*credentials));
    settings.monitoring_token = credentials->monitoring_token;
    settings.certificate_expiry = credentials->validity.end;
    // The node starts nevertheless, because the host's clock may be what is wrong.
    if (const Status valid = check_validity(credentials->validity, runtime.read_host_clock());
        !valid.ok()) {
      WAYBILL_LOG(runtime, error, "certificate_invalid", "{}", valid.error().message);
    }
    settings.router.root_user = credentials->root_user;
    return {};
  }
  RETURN_IF_ERROR(require_loopback("listen", settings.listen_address));
  return require_loopback("metrics_listen", settings.metrics_address);
}

// Clients must not take the descriptors that the router needs for shards, for its metrics, and to
// accept the connections that it then refuses.
void limit_connections(Runtime& runtime, std::uint64_t file_limit, router::Options& options) {
  constexpr std::uint64_t min_reserved_count = 192;
  constexpr std::uint64_t max_reserved_count = 4096;
  const std::uint64_t reserved_count = std::min(
      file_limit * 3 / 4, std::clamp(file_limit / 2, min_reserved_count, max_reserved_count));
  if (options.max_connection_count <= file_limit - reserved_count) return;
  options.max_connection_count = file_limit - reserved_count;
  WAYBILL_LOG(runtime, warning, "connection_limit_lowered",
              "max_connection_count={} because the limit on open files is {}",
              options.max_connection_count, file_limit);
}

// Logs the start of each shortage.
Task<> log_shortages(Runtime& runtime) {
  int previous_number = 0;
  while (true) {
    co_await sleep_for(runtime, 1s);
    const int error_number = take_shortage_error_number();
    if (std::exchange(previous_number, error_number) == error_number || error_number == 0) continue;
    WAYBILL_LOG(runtime, error, "resource_shortage", "disk jobs wait for a {}: {}",
                error_number == EAGAIN ? "thread" : "file descriptor",
                std::generic_category().message(error_number));
  }
}

Task<> serve_until_terminated(RealRuntime& runtime, node::Node& node) {
  const ShortageWaitScope shortage_waits;
  TaskGroup shortage_log(runtime);
  shortage_log.spawn(log_shortages(runtime));
  co_await runtime.wait_for_termination_signal();
  TaskGroup alternatives(runtime);
  alternatives.spawn(node.shut_down());
  alternatives.spawn(runtime.wait_for_termination_signal());
  co_await alternatives.wait_until_below(2);
}

}  // namespace

Result<std::optional<security::Credentials>> enable_credentials(RealRuntime& runtime,
                                                                const node::Settings& settings) {
  if (settings.credentials_directory.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(security::Credentials credentials,
                   security::load_credentials(runtime, settings.credentials_directory));
  // Outside the period, the host's clock may be what is wrong, and the callers report that.
  if (check_validity(credentials.validity, runtime.read_host_clock()).ok())
    RETURN_IF_ERROR(security::verify_credentials(runtime.get_file_system(), credentials));
  RETURN_IF_ERROR(enable_tls(runtime, credentials));
  return credentials;
}

Status check_node_settings(node::Settings settings) {
  RETURN_IF_ERROR(node::validate_settings(settings));
  RealRuntime runtime;
  RETURN_IF_ERROR(configure_security(runtime, settings));
  if (settings.role == node::Role::router) return {};
  return check_marker_directory(runtime.get_file_system(), settings.marker_directory);
}

Status run_node(node::Settings settings) {
  const SignalStack signal_stack;
  install_crash_handler();
  RETURN_IF_ERROR(node::validate_settings(settings));
  if (!settings.pid_file.empty()) {
    ASSIGN_OR_RETURN(FileDescriptor pid_file, lock_pid_file(settings.pid_file));
    // `cluster stop` returns when the lock ends, so that must be the end of the process.
    pid_file.release();
  }
  RealRuntime runtime({.node_name = settings.name,
                       .log_level = settings.log_level,
                       .read_thread_count = settings.read_thread_count,
                       .handles_termination_signals = true,
                       .ignores_hangup = true});
  // Otherwise the wait for a log batch could count as a stall of the primary.
  runtime.get_pacer().set_max_period(
      std::min(settings.pacing_period, settings.replication.get_heartbeat_interval() / 4));
  const std::uint64_t file_limit = raise_open_file_limit();
  if (settings.role == node::Role::router) limit_connections(runtime, file_limit, settings.router);
  std::optional<std::uint64_t> credentials_checksum;
  if (!settings.credentials_directory.empty()) {
    credentials_checksum = security::compute_credentials_checksum(runtime.get_file_system(),
                                                                  settings.credentials_directory);
  }
  RETURN_IF_ERROR(configure_security(runtime, settings));
  if (settings.role != node::Role::router) {
    RETURN_IF_ERROR(prepare_marker_directory(runtime.get_file_system(), settings.marker_directory));
    if (std::uint64_t& window_bytes = settings.replication.log_window_bytes; window_bytes == 0) {
      ASSIGN_OR_RETURN(window_bytes, choose_log_window_bytes(settings.data_directory));
    }
  }
  ASSIGN_OR_RETURN(const auto node, node::Node::create(runtime, std::move(settings),
                                                       storage::make_rocksdb_engine_factory()));
  TaskGroup reloads(runtime);
  if (credentials_checksum)
    reloads.spawn(follow_credentials(runtime, *node, *credentials_checksum));
  runtime.run_task(serve_until_terminated(runtime, *node));
  WAYBILL_LOG(runtime, info, "node_stopped", "exiting");
  return {};
}

}  // namespace waybill::cluster
