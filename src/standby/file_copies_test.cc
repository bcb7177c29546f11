#include "standby/file_copies.h"

#include <gmock/gmock.h>

#include "standby/file_copy_guard.h"
#include "standby/standby.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

Landmark FileCopy(Lsn at) { return {Landmark::Kind::kFileCopy, at, at + 10}; }
Landmark Checkpoint(Lsn redo, Lsn at) { return {Landmark::Kind::kCheckpoint, at, at + 10, redo}; }
Landmark BackupEnd(Lsn start, Lsn at) { return {Landmark::Kind::kBackupEnd, at, at + 10, start}; }

FileCopies After(const FileCopies::Files& files, const std::vector<Landmark>& landmarks) {
  FileCopies copies(files);
  for (const Landmark& landmark : landmarks) copies.Note(landmark);
  return copies;
}

TEST(FileCopiesTest, ACopyOfAPrimaryIsRefusedFromItsStartToItsOwnEndRecord) {
  const FileCopies::Files copy{.redo = 100, .copied_until = FileCopies::kUntilItsEndRecord};
  const auto refusal = After(copy, {FileCopy(100)}).refusal();
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->code, kNeedsNewerCopy);
  EXPECT_THAT(refusal->message, HasSubstr("at 0/64, while this base copy was being taken"));
  EXPECT_TRUE(After(copy, {BackupEnd(50, 150), FileCopy(200)}).refusal()) << "that was another backup";
  EXPECT_FALSE(After(copy, {FileCopy(90), BackupEnd(100, 150), FileCopy(160)}).refusal());
}

TEST(FileCopiesTest, ACopyOfAStandbyIsRefusedUpToItsEnd) {
  const FileCopies::Files copy{.redo = 100, .newest = 200, .copied_until = 200};
  EXPECT_TRUE(After(copy, {BackupEnd(100, 150), FileCopy(190)}).refusal());
  EXPECT_FALSE(After(copy, {FileCopy(200), Checkpoint(210, 220)}).refusal());
}

TEST(FileCopiesTest, AShortcutIsAskedForOnlyWhileTheMirrorIsClosed) {
  constexpr Lsn kFar = 200 << 20;
  FileCopyGuard guard("/nonexistent", [](Lsn) { return true; });
  ASSERT_TRUE(guard.MaySend({.start = kFar, .landmark = Checkpoint(kFar, kFar)}));
  RestartpointRequest request{};
  guard.Tend(2 * kFar, /*open=*/true, request);
  EXPECT_EQ(request.state, RestartpointRequest::State::kNone);
  guard.Tend(2 * kFar, /*open=*/false, request);
  EXPECT_EQ(request.state, RestartpointRequest::State::kAsked);
}

TEST(FileCopiesTest, AStartsFirstRestartpointIsAShortcutIfItSavesMuch) {
  constexpr Lsn kFar = 200 << 20;
  const std::vector<Landmark> wal = {Checkpoint(1000, 1100), Checkpoint(kFar, kFar),
                                     Checkpoint(2 * kFar, 2 * kFar)};
  EXPECT_EQ(After({.redo = 100}, {wal[0]}).shortcut(), std::nullopt);
  EXPECT_EQ(After({.redo = 100, .copied_until = 200}, wal).shortcut(), std::nullopt);
  FileCopies copies = After({.redo = 100}, wal);
  EXPECT_EQ(copies.shortcut(), kFar + 10);
  EXPECT_EQ(copies.hold(), std::nullopt);
  copies.NoteRestartpoint(1000);
  EXPECT_EQ(copies.shortcut(), std::nullopt);
}

TEST(FileCopiesTest, WalWaitsAtTheFirstCheckpointThatBeganAfterTheRecord) {
  FileCopies copies = After({.redo = 100}, {Checkpoint(110, 120), FileCopy(200), Checkpoint(190, 210)});
  EXPECT_EQ(copies.hold(), std::nullopt);
  for (const Landmark& landmark : {FileCopy(240), Checkpoint(230, 250), FileCopy(200), Checkpoint(230, 250)})
    copies.Note(landmark);
  copies.NoteRestartpoint(190);
  EXPECT_EQ(copies.hold(), 260);
  copies.NoteRestartpoint(230);
  EXPECT_EQ(copies.hold(), std::nullopt);
  copies.Note(Checkpoint(270, 280));
  EXPECT_EQ(copies.hold(), 290) << "for the second record";
  copies.NoteRestartpoint(270);
  for (const Landmark& again : {FileCopy(240), Checkpoint(270, 280)}) copies.Note(again);
  EXPECT_EQ(copies.hold(), std::nullopt);
  EXPECT_FALSE(copies.refusal());
}

TEST(FileCopiesTest, ACrashIsHarmlessUnlessTheFilesReachPastThatCheckpoint) {
  const std::vector wal = {FileCopy(200), Checkpoint(210, 220), Checkpoint(300, 310)};
  EXPECT_FALSE(After({.redo = 100, .newest = 230}, wal).refusal());
  EXPECT_FALSE(After({.redo = 210, .newest = 400}, wal).refusal());
  EXPECT_THAT(After({.redo = 100, .newest = 231}, wal).refusal()->message, HasSubstr("crashed"));
}

}  // namespace
}  // namespace pgdiode
