waybill_library(wire DEPENDS base runtime document LINKS external::absl)
