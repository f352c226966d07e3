waybill_library(replication DEPENDS base runtime rpc storage)
