pgdiode_library(past_history USES lake_parquet node past_vault TEST_USES fakes testing)
