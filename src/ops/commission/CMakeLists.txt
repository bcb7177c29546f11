pgdiode_library(commission USES node TEST_USES diode fakes testing)
