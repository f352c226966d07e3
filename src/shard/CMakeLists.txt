waybill_library(shard DEPENDS base runtime document query storage rpc replication routing messages
  TEST_DEPENDS simulated_runtime TEST_SHARD_COUNT 4)
