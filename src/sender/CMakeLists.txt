pgdiode_library(sender USES plants spool postgres TEST_USES fakes)
