pgdiode_library(plants USES clocks spool TEST_USES fakes)
