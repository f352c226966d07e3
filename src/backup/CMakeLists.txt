waybill_library(backup DEPENDS base runtime document query storage rpc replication routing messages shard
  config LINKS external::zstd TEST_DEPENDS simulated_runtime)
