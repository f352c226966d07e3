waybill_library(checker DEPENDS base document)
