waybill_library(simulated_runtime DEPENDS base runtime)
