waybill_library(storage DEPENDS base runtime LINKS external::rocksdb external::absl
  TEST_DEPENDS simulated_runtime)
if(NOT WAYBILL_SANITIZERS)
  target_link_libraries(store_benchmark PRIVATE external::jemalloc)
endif()
