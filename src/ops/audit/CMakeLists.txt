pgdiode_library(audit USES spool postgres text TEST_USES fakes testing)
