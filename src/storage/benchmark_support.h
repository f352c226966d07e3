#pragma once

#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>
#include <string_view>

namespace waybill::storage {

inline std::string get_variable(const char* name, const char* default_value) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : default_value;
}

inline std::uint64_t read_process_counter(const std::string& file_name, std::string_view label) {
  std::ifstream file("/proc/self/" + file_name);
  for (std::string word; word != label && file >> word;) {
  }
  std::uint64_t value = 0;
  file >> value;
  return value;
}

}  // namespace waybill::storage
