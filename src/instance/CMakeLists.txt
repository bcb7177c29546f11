pgdiode_library(instance USES base wal)
