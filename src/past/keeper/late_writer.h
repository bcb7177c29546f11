// Writes WAL that has come after the recorder has passed it, into a period that has ended or into a new one.
#pragma once

#include "link/channel/messages.h"
#include "past/vault/period_wal.h"
#include "past/vault/wal_writer.h"

namespace pgdiode {

// As HeldFrames::Fetch().
using FetchWal = std::function<Result<std::vector<Frame>>(RunId run, Lsn from, Lsn until)>;

// Null unless the period has all its files, and ends at `end`.
Result<std::unique_ptr<vault::WalWriter>> ResumeAt(const vault::Period& period, Lsn end);

// Gives the empty `period` the frames of `stem` up to `joint`, back to a commit, by which a restore joins the
// two. One of those frames must end at `joint`.
Result<std::unique_ptr<vault::WalWriter>> BeginWithStem(const vault::Period& period, vault::PeriodWal& stem,
                                                        Lsn joint, const vault::KeeperTime& now);

// Adds `frames`, and then those of their run up to `goal`, for about two seconds at most. It finishes the
// file, and says what it has stored.
Result<std::string> AddLateWal(vault::WalWriter& writer, std::vector<Frame> frames, Lsn goal,
                               const FetchWal& fetch, const vault::KeeperTime& now);

}  // namespace pgdiode
