waybill_library(cli DEPENDS base runtime document security router checker backup node cluster bench
  simulation)

add_executable(waybill main.cc)
target_link_libraries(waybill PRIVATE waybill_cli)
if(NOT WAYBILL_SANITIZERS)
  foreach(program waybill cli_test)
    target_link_libraries(${program} PRIVATE external::jemalloc)
    target_compile_definitions(${program} PRIVATE WAYBILL_USES_JEMALLOC)
  endforeach()
endif()
