waybill_library(runtime DEPENDS base LINKS external::openssl external::uring)
