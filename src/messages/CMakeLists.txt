waybill_library(messages DEPENDS base rpc replication routing)
