add_executable(waybill_floor log_floor.cc main.cc network_floor.cc storage_floor.cc)
target_link_libraries(waybill_floor PRIVATE waybill_bench external::rocksdb)
add_executable(waybill_workload_floor workload_floor.cc)
target_link_libraries(waybill_workload_floor PRIVATE waybill_bench)
