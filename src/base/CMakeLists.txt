waybill_library(base LINKS external::absl external::xxhash)
