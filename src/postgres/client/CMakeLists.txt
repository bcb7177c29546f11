pgdiode_library(postgres USES wal Boost::headers PkgConfig::pq PkgConfig::archive TEST_USES testing)
