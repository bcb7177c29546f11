pgdiode_library(integrity USES spool wal Boost::headers TEST_USES fakes testing)
