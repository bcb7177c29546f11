// The server's part in running the operator's SQL files. node/sql_files.sql declares the functions.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Also fails each statement whose snapshot is older than a local table that it reads.
void InstallSqlFileHooks();

}  // namespace pgdiode::hub
