// A simulated plant's files, which are cut from a Truth::Backup's archive.
#pragma once

#include <random>

#include "pagestore/copy_piece.h"
#include "tests/sim/truth.h"

namespace pgdiode::sim {

// Turns random bytes, after the archive's number, into a table's pages. Most are as in the copy `before`.
void MakePages(Bytes& archive, const Truth::Backup* before, std::mt19937_64& random);
size_t CountFiles(ByteView archive);
// Each is one piece. In order, they make up the archive.
CopyPiece FileOf(ByteView archive, size_t number);
std::string PathOfFile(size_t number);

// A mirror's file with that number, as a restartpoint at `redo` leaves it. Replay keeps changing one page of
// each odd file.
CopyPiece StandbyFile(size_t number, Lsn redo);

}  // namespace pgdiode::sim
