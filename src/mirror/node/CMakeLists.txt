pgdiode_library(mirror_node USES mirror node past_vault TEST_USES testing)
