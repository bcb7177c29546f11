pgdiode_library(integrity USES postgres spool wal Boost::headers PkgConfig::zstd TEST_USES fakes testing)
