pgdiode_library(commission USES hub_node node TEST_USES diode fakes testing)
