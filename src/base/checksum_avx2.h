#pragma once

#include <cstddef>
#include <cstdint>

namespace waybill {

// compute_checksum for a CPU with AVX2. Its source file is compiled for that CPU, so it includes no
// header with inline functions that the linker could choose for other files.
std::uint64_t compute_checksum_with_avx2(const char* bytes, std::size_t size, std::uint64_t seed);

}  // namespace waybill
