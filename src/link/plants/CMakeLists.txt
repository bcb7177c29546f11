pgdiode_library(plants USES clocks TEST_USES fakes)
