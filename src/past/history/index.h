// Makes the file by which a standby reads a history.
#pragma once

#include "past/history/list.h"

namespace pgdiode::history {

std::string IndexOf(const List& list);

}  // namespace pgdiode::history
