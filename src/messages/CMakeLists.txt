waybill_library(messages DEPENDS base rpc routing)
