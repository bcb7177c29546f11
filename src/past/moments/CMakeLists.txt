pgdiode_library(past_moments USES node TEST_USES testing)
