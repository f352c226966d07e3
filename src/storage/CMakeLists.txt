waybill_library(storage DEPENDS base runtime LINKS external::rocksdb external::absl
  TEST_DEPENDS simulated_runtime)
