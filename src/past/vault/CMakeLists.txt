pgdiode_library(past_vault USES integrity PkgConfig::zstd TEST_USES fakes)

if(BUILD_TESTING)
  add_executable(catalogue_bench catalogue_bench.cc)
  target_link_libraries(catalogue_bench past_vault fakes)
endif()
