#include "cluster/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

namespace waybill::cluster {
namespace {

struct flock make_whole_file_lock() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

}  // namespace

Result<FileDescriptor> lock_pid_file(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (!file.is_open()) return make_system_error("open", path);
  struct flock lock = make_whole_file_lock();
  if (fcntl(file.get(), F_SETLK, &lock) != 0) {
    return make_error(ErrorCode::conflicting_operation_in_progress, "process {} holds {}",
                      find_lock_owner(path).value_or(0), path);
  }
  // The text is for operators' scripts; a full disk must not keep the process from running.
  if (ftruncate(file.get(), 0) == 0) dprintf(file.get(), "%d\n", getpid());
  return file;
}

std::optional<pid_t> find_lock_owner(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = make_whole_file_lock();
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0) return std::nullopt;
  // An owner in another PID namespace is reported as 0, which kill() would take for a group.
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

Result<pid_t> spawn_detached_process(const std::vector<std::string>& arguments,
                                     const std::string& log_path) {
  std::error_code error;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error("readlink", "/proc/self/exe", error.value());
  std::vector<std::string> words{program};
  words.insert(words.end(), arguments.begin(), arguments.end());
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(words.size() + 1);
  for (std::string& word : words) argument_pointers.push_back(word.data());
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t all_signals;
  sigfillset(&all_signals);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, program.c_str(), &actions, &attributes, argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error("spawn", program, error_number);
  return pid;
}

bool has_child_exited(pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; }

}  // namespace waybill::cluster
