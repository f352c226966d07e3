#pragma once

#include <cstddef>
#include <cstdint>

namespace waybill {

// compute_checksum for a CPU with AVX2. Its source file is compiled for that CPU, so it includes no
// header with inline functions that the linker could choose for other files.
std::uint64_t compute_checksum_with_avx2(const char* bytes, std::size_t size, std::uint64_t seed);
std::uint64_t compute_checksum_with_avx2(const char* head, std::size_t head_size, const char* tail,
                                         std::size_t tail_size, std::uint64_t seed);

}  // namespace waybill
