pgdiode_library(net USES base)
