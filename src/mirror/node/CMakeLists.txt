pgdiode_library(mirror_node USES mirror_proof past_keeper TEST_USES testing)
