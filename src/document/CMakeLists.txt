waybill_library(document DEPENDS base LINKS external::bson external::decimal external::icu)
