pgdiode_library(spool USES wire TEST_USES fakes)
