waybill_library(rpc DEPENDS base runtime LINKS external::protobuf)
