pgdiode_library(mirror_node USES past_keeper TEST_USES testing)
