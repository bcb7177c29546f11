pgdiode_library(clocks USES wire TEST_USES testing)
