pgdiode_library(integrity USES instance postgres spool wal Boost::headers PkgConfig::zstd TEST_USES fakes testing)

add_executable(page_map_bench page_map_bench.cc)
target_link_libraries(page_map_bench integrity)
