# waybill_library(<directory> [DEPENDS <directory>...] [LINKS <target>...]
#                 [TEST_DEPENDS <directory>...] [TEST_SHARD_COUNT <count>])
#
# Builds the current directory, recursively, as the static library waybill_<directory>:
#   *.cc, *.proto    the library; generated headers are included as "<directory>/<name>.pb.h"
#   *_test.cc        one GoogleTest program, <directory>_test, which CTest runs as
#                    TEST_SHARD_COUNT processes
#   *_benchmark.cc   one Google Benchmark program each
#   *_fuzzer.cc      one libFuzzer program each in the fuzz preset; only compiled in the others
#   main.cc          left to the caller
# scripts/check_sources.py checks the directory's includes against DEPENDS and TEST_DEPENDS.
function(waybill_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "TEST_SHARD_COUNT" "DEPENDS;LINKS;TEST_DEPENDS")
  list(TRANSFORM argument_DEPENDS PREPEND waybill_)
  list(TRANSFORM argument_TEST_DEPENDS PREPEND waybill_)
  set(source_root "${PROJECT_SOURCE_DIR}/src")
  set(generated_root "${PROJECT_BINARY_DIR}/generated")

  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|_fuzzer|/main)\\.cc$")
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE "${source_root}" *.proto)
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "\\.proto$" ".pb" stem "${generated_root}/${schema}")
    file(MAKE_DIRECTORY "${generated_root}")
    add_custom_command(OUTPUT "${stem}.cc" "${stem}.h"
      COMMAND "${WAYBILL_PROTOC}" "--cpp_out=lite:${generated_root}" "-I${source_root}" "${schema}"
      DEPENDS "${source_root}/${schema}" VERBATIM)
    list(APPEND sources "${stem}.cc" "${stem}.h")
  endforeach()

  add_library(waybill_${name} STATIC ${sources})
  set_target_properties(waybill_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(waybill_${name} PUBLIC "${source_root}" "${generated_root}")
  target_link_libraries(waybill_${name} PUBLIC ${argument_DEPENDS} ${argument_LINKS}
    $<$<BOOL:${schemas}>:external::protobuf>)

  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE waybill_${name} ${argument_TEST_DEPENDS}
      GTest::gmock GTest::gtest_main external::rapidcheck)
    if(argument_TEST_SHARD_COUNT)
      math(EXPR last_index "${argument_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}_test_${index} COMMAND ${name}_test --gtest_brief=1)
        set_property(TEST ${name}_test_${index} PROPERTY ENVIRONMENT
          GTEST_TOTAL_SHARDS=${argument_TEST_SHARD_COUNT} GTEST_SHARD_INDEX=${index})
      endforeach()
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test --gtest_brief=1)
    endif()
  endif()

  file(GLOB_RECURSE programs CONFIGURE_DEPENDS *_benchmark.cc *_fuzzer.cc)
  foreach(source IN LISTS programs)
    cmake_path(GET source STEM program)
    if(program MATCHES "_benchmark$")
      add_executable(${program} "${source}")
      target_link_libraries(${program} PRIVATE benchmark::benchmark_main)
    elseif(WAYBILL_FUZZERS)
      add_executable(${program} "${source}")
      target_link_options(${program} PRIVATE -fsanitize=fuzzer)
    else()
      add_library(${program} OBJECT "${source}")
    endif()
    target_link_libraries(${program} PRIVATE waybill_${name} ${argument_TEST_DEPENDS})
  endforeach()
endfunction()
