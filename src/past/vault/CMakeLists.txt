pgdiode_library(past_vault USES integrity PkgConfig::zstd TEST_USES fakes)

if(BUILD_TESTING)
  add_executable(catalogue_bench catalogue_bench.cc)
  target_link_libraries(catalogue_bench past_vault fakes)
  add_executable(make_vault_fixture ${PROJECT_SOURCE_DIR}/tests/formats/make_vault_fixture_main.cc)
  target_link_libraries(make_vault_fixture past_vault fakes)
  set_source_files_properties(format_test.cc PROPERTIES
    COMPILE_DEFINITIONS PGDIODE_FIXTURES="${PROJECT_SOURCE_DIR}/tests/formats")
endif()
