#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace waybill::query {

inline constexpr std::size_t default_pipeline_memory_bytes = 100 * mebibyte;

// Temporary bytes outside memory, which end with this object. Its calls block.
class SpillFile {
 public:
  virtual ~SpillFile() = default;
  virtual Status append_bytes(std::string_view bytes) = 0;
  // Requires bytes that were appended.
  virtual Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) = 0;
};

// Any thread may call it.
class SpillSpace {
 public:
  virtual ~SpillSpace() = default;
  virtual Result<std::unique_ptr<SpillFile>> create_file() = 0;
};

// What one blocking stage may use.
struct StageResources {
  std::size_t memory_limit_bytes = default_pipeline_memory_bytes;
  // If null, a stage that exceeds the limit fails with ErrorCode::query_memory_limit_exceeded.
  std::shared_ptr<SpillSpace> spill_space;
};

// Returns the error of a stage that holds more than `limit_bytes`.
Error make_memory_error(std::string_view stage_name, std::size_t limit_bytes);

}  // namespace waybill::query
