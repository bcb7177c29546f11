pgdiode_library(integrity USES spool wal Boost::headers PkgConfig::zstd TEST_USES fakes testing)
