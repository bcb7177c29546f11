pgdiode_library(past_restore USES past_moments past_vault mirror standby TEST_USES testing)
