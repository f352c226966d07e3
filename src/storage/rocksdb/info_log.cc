#include "storage/rocksdb/info_log.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>
#include <ctime>

#include "base/bytes.h"
#include "runtime/real/posix.h"

namespace waybill::storage {
namespace {

// A larger file is emptied.
constexpr off_t max_file_bytes = mebibyte;

class InfoLog final : public rocksdb::Logger {
 public:
  explicit InfoLog(const std::string& path)
      : Logger(rocksdb::WARN_LEVEL),
        file_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  [[gnu::format(printf, 2, 0)]] void Logv(const char* format, va_list arguments) override {
    std::array<char, kibibyte> message{};
    std::ignore = std::vsnprintf(message.data(), message.size(), format, arguments);
    const std::string line =
        fmt::format("{:%FT%TZ} {}\n", fmt::gmtime(std::time(nullptr)), message.data());
    if (lseek(file_.get(), 0, SEEK_END) > max_file_bytes) std::ignore = ftruncate(file_.get(), 0);
    std::ignore = write(file_.get(), line.data(), line.size());
  }

 private:
  FileDescriptor file_;
};

}  // namespace

std::shared_ptr<rocksdb::Logger> make_info_log(const std::string& directory) {
  return std::make_shared<InfoLog>(directory + "/LOG");
}

}  // namespace waybill::storage
