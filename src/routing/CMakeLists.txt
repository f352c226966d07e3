waybill_library(routing DEPENDS base runtime document LINKS external::absl
  TEST_DEPENDS simulated_runtime)
