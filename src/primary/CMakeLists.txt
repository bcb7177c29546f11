pgdiode_library(postgres PARTS backup failover slots inventory rights stream
                USES crypto_suite wal Boost::headers OpenSSL::SSL PkgConfig::pq PkgConfig::archive TEST_USES testing)
set_source_files_properties(inventory/plant_survey.cc PROPERTIES COMPILE_DEFINITIONS PGDIODE_VERSION="${PROJECT_VERSION}")
