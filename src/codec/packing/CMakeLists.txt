pgdiode_library(packing USES base wal Boost::headers PkgConfig::zstd TEST_USES fakes testing)

add_executable(packing_bench packing_bench.cc)
target_link_libraries(packing_bench packing)
