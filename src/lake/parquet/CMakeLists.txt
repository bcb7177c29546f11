pgdiode_library(lake_parquet USES base PkgConfig::zlib PkgConfig::zstd TEST_USES fakes)
# The decoder must be able to run inside PostgreSQL.
set_source_files_properties(decoder.cc PROPERTIES COMPILE_OPTIONS -fno-exceptions SKIP_PRECOMPILE_HEADERS ON)

if(BUILD_TESTING)
  add_executable(parquet_bench parquet_bench.cc)
  target_link_libraries(parquet_bench lake_parquet load fakes)
  add_executable(make_parquet_samples ${PROJECT_SOURCE_DIR}/tests/formats/make_parquet_samples_main.cc)
  target_link_libraries(make_parquet_samples lake_parquet nlohmann_json::nlohmann_json)
endif()
