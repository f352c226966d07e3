#include <fcntl.h>
#include <unistd.h>

#include "base/check.h"
#include "floor.h"

namespace waybill::floor {

double measure_sync_us(const Options& options) {
  constexpr ssize_t block_bytes = ssize_t{16} * 1024;
  constexpr off_t file_bytes = 1024 * block_bytes;
  const std::string path = options.directory + "/log";
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  CHECK(file >= 0, "cannot create {}", path);
  const std::string block(block_bytes, 'x');
  off_t offset = 0;
  const auto write_block = [&] {
    CHECK(pwrite(file, block.data(), block_bytes, offset) == block_bytes);
    offset = (offset + block_bytes) % file_bytes;
  };
  do {
    write_block();
  } while (offset != 0);
  CHECK(fsync(file) == 0);
  const double sync_us = measure_step_us(options.duration_seconds, [&] {
    write_block();
    CHECK(fdatasync(file) == 0);
  });
  close(file);
  return sync_us;
}

}  // namespace waybill::floor
