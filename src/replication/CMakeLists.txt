waybill_library(replication DEPENDS base runtime rpc storage LINKS external::zstd
  TEST_DEPENDS simulated_runtime TEST_SHARD_COUNT 8)
