waybill_library(query DEPENDS base document LINKS external::absl external::pcre2)
