cmake_minimum_required(VERSION 3.25)
project(waybill VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")

# Paths in the cache's keys are relative, so all checkouts on a host share its entries.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
  CCACHE_DEPEND=1 ccache)

option(WAYBILL_FUZZERS "Build the libFuzzer programs" OFF)
set(WAYBILL_LINKER mold CACHE STRING "Value of -fuse-ld")
set(WAYBILL_SANITIZERS "" CACHE STRING "Value of -fsanitize, for example address,undefined")

# libstdc++ 12 calls its own deprecated functions in std::stable_sort.
add_compile_options(-Wall -Wextra -Werror=unused-result -Werror=return-type
  -Wno-missing-field-initializers -Wno-deprecated-declarations -ffunction-sections -fdata-sections)
add_link_options(-fuse-ld=${WAYBILL_LINKER} -Wl,--gc-sections -Wl,--as-needed)
if(WAYBILL_SANITIZERS)
  add_compile_options(-fsanitize=${WAYBILL_SANITIZERS} -fno-sanitize-recover=all
    -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${WAYBILL_SANITIZERS})
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()
if(WAYBILL_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

enable_testing()
include(cmake/Dependencies.cmake)
include(cmake/WaybillLibrary.cmake)

file(GLOB list_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
file(GLOB other_list_files CONFIGURE_DEPENDS benchmarks/*/CMakeLists.txt packaging/CMakeLists.txt)
foreach(list_file IN LISTS list_files other_list_files)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory("${directory}")
endforeach()
