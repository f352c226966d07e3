# Third-party libraries as targets named external::<name>. All are static archives or headers, so
# the binary needs only libc and libm. Boost, CLI11 and toml++ are header-only and need no target;
# src/base/fmt_library.cc compiles fmt.

find_package(GTest REQUIRED)
find_package(benchmark REQUIRED)
find_program(WAYBILL_PROTOC protoc REQUIRED)

# Defines external::<name> from static archives, given without "lib" and ".a".
function(waybill_external name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "ARCHIVES;DEFINITIONS;INCLUDES")
  add_library(external::${name} INTERFACE IMPORTED GLOBAL)
  foreach(archive IN LISTS argument_ARCHIVES)
    find_library(WAYBILL_ARCHIVE_${archive} lib${archive}.a REQUIRED)
    target_link_libraries(external::${name} INTERFACE ${WAYBILL_ARCHIVE_${archive}})
  endforeach()
  target_compile_definitions(external::${name} INTERFACE ${argument_DEFINITIONS})
  target_include_directories(external::${name} INTERFACE ${argument_INCLUDES})
endfunction()

find_path(WAYBILL_BSON_INCLUDE bson/bson.h PATH_SUFFIXES libbson-1.0 REQUIRED)

waybill_external(absl ARCHIVES absl_raw_hash_set absl_hash absl_city absl_low_level_hash
  absl_hashtablez_sampler absl_exponential_biased absl_synchronization absl_graphcycles_internal
  absl_cord absl_cord_internal absl_cordz_info absl_cordz_handle absl_cordz_functions
  absl_str_format_internal absl_time absl_time_zone absl_civil_time absl_strings
  absl_strings_internal absl_int128 absl_stacktrace absl_symbolize absl_debugging_internal
  absl_demangle_internal absl_malloc_internal absl_base absl_spinlock_wait absl_throw_delegate
  absl_raw_logging_internal)
waybill_external(bson ARCHIVES bson-static-1.0 DEFINITIONS BSON_STATIC
  INCLUDES ${WAYBILL_BSON_INCLUDE})
waybill_external(decimal ARCHIVES bidgcc000)
waybill_external(icu ARCHIVES icui18n icuuc icudata DEFINITIONS U_STATIC_IMPLEMENTATION)
waybill_external(idn ARCHIVES idn)
waybill_external(jemalloc ARCHIVES jemalloc_pic)
waybill_external(openssl ARCHIVES ssl crypto)
waybill_external(pcre2 ARCHIVES pcre2-8 DEFINITIONS PCRE2_CODE_UNIT_WIDTH=8 PCRE2_STATIC)
waybill_external(protobuf ARCHIVES protobuf-lite)
waybill_external(rapidcheck ARCHIVES rapidcheck)
waybill_external(rocksdb ARCHIVES rocksdb lz4 zstd snappy bz2 z)
waybill_external(stemmer ARCHIVES stemmer)
waybill_external(xxhash ARCHIVES xxhash)
waybill_external(zlib ARCHIVES z)
waybill_external(zstd ARCHIVES zstd)
