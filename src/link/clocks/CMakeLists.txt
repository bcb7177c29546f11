pgdiode_library(clocks USES net wire TEST_USES testing)
