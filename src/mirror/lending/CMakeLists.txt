pgdiode_library(mirror_lending USES mirror node)
