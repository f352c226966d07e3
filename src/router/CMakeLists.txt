waybill_library(router DEPENDS base runtime rpc document query replication routing messages wire security
  LINKS external::absl TEST_DEPENDS simulated_runtime)
