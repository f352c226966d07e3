waybill_library(replication DEPENDS base runtime rpc storage TEST_DEPENDS simulated_runtime)
