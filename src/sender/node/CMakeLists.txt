pgdiode_library(sender_node USES node TEST_USES testing)
