pgdiode_library(http USES net)
