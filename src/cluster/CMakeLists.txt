waybill_library(cluster DEPENDS base runtime document rpc security replication wire messages node
  LINKS external::absl)
