pgdiode_library(past_restore USES mirror standby TEST_USES testing)
