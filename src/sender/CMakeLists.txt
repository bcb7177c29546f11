pgdiode_library(sender USES integrity plants spool postgres TEST_USES fakes)
