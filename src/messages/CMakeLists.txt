waybill_library(messages DEPENDS base rpc query replication routing)
