waybill_library(simulation DEPENDS base runtime simulated_runtime document storage rpc replication wire messages shard backup node checker
  TEST_SHARD_COUNT 8)
