pgdiode_library(mirror_node USES mirror node TEST_USES testing)
