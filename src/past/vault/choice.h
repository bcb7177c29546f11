// Chooses the covers that have a time, and words the refusals. It does no I/O.
#pragma once

#include "past/vault/coverage.h"

namespace pgdiode::vault {

std::vector<const Cover*> CoversOf(const std::vector<Cover>& covers, WallTime time);
std::vector<const Cover*> CoversOf(const std::vector<Cover>& covers, Lsn lsn);

// What keeps the vault from restoring a moment for which it has the files.
enum class Distrust { kNone, kKey, kSnapshot };

// For a target that no cover has.
RestoreRefusal RefuseUncovered(const std::vector<Cover>& covers, WallTime time, Distrust distrust);
RestoreRefusal RefuseUncovered(const std::vector<Cover>& covers, Lsn lsn, Distrust distrust);

// For a target that has several meanings.
using Meanings = std::vector<std::pair<const Cover*, StopPoint>>;
RestoreRefusal RefuseAmbiguous(const std::vector<Cover>& covers, WallTime time, const Meanings& meanings);
RestoreRefusal RefuseAmbiguous(const std::vector<Cover>& covers, Lsn lsn, const Meanings& meanings);

}  // namespace pgdiode::vault
