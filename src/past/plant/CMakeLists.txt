pgdiode_library(past_plant USES mirror past_restore past_vault sender TEST_USES fakes)
