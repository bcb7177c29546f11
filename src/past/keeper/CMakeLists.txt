pgdiode_library(past_keeper USES mirror_lending past_vault TEST_USES fakes)
