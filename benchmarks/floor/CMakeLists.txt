add_executable(waybill_floor log_floor.cc main.cc network_floor.cc storage_floor.cc)
target_link_libraries(waybill_floor PRIVATE waybill_bench external::rocksdb)
