waybill_library(rpc DEPENDS base runtime TEST_DEPENDS simulated_runtime)
