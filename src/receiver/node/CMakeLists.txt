pgdiode_library(receiver_node USES node)
