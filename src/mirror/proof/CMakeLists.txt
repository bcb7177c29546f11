pgdiode_library(mirror_proof USES mirror node TEST_USES fakes)
