waybill_library(simulation DEPENDS base runtime simulated_runtime document storage rpc security replication wire messages shard router backup node checker
  TEST_SHARD_COUNT 24)
