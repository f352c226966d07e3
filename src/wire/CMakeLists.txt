waybill_library(wire DEPENDS base runtime document)
