pgdiode_library(clocks USES wire)
