waybill_library(storage DEPENDS base runtime LINKS external::rocksdb external::absl)
