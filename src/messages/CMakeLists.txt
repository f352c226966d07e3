waybill_library(messages DEPENDS base runtime rpc query replication routing)
