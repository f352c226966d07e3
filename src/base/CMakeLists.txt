waybill_library(base LINKS external::fmt external::absl external::xxhash)
