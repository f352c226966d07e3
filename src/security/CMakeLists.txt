waybill_library(security DEPENDS base runtime LINKS external::openssl external::idn)
