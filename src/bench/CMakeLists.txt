waybill_library(bench DEPENDS base runtime document security wire LINKS external::absl)
