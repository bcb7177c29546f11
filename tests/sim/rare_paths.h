// Counts of things that seldom happen. A batch of seeds in which one never did has not tested it.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace pgdiode::sim {

enum class Rare {
  kFountainSolve,
  kBlendSolve,
  kFountainRetry,
  kPeerFill,
  kForwardedToPeer,
  kReadFromExport,
  kPacketRejected,
  kForgeryRejected,
  kSenderDamage,
  kReceiverDamage,
  kSenderEviction,
  kReceiverEviction,
  kLogWaitsInSlot,
  kSenderBreak,
  kCopyFailed,
  kCopyLargerThanSpool,
  kCopyAbandoned,
  kBuiltOnEarlierPass,
  kBuildResumed,
  kSeededFromSibling,
  kSiblingCopyResumed,
  kRunsStitched,
  kTimelineCrossed,
  kForeignRun,
  kForkBehindTheDigest,
  kOwnWalFetchedAgain,
  kClosedByOpeningRule,
  kReopenedAfterDiskLoss,
  kHaltedOnFork,
  kHaltedOnGap,
  kHaltedOnReplay,
  kHaltedOnDamage,
  kRepairedFromSibling,
  kResumedAfterHalt,
  kReseeded,
  kPowerCutInMidStep,
  kUnsyncedWalLost,
  kStaleByClock,
  kTwoPlants,
  kHaltedBesideUnvouchedWal,
  kRestartWaited,
  kSwitchWaited,
  kCount,
};

inline constexpr std::array<std::string_view, static_cast<size_t>(Rare::kCount)> kRareNames = {
    "fountain solve",
    "blend solve",
    "fountain retry",
    "frame from a peer",
    "fetch forwarded to a peer",
    "fetch answered from an export",
    "damaged or replayed packet rejected",
    "forgery under the link key rejected",
    "damage found by a sender",
    "damage found by a receiver",
    "eviction by a sender",
    "eviction by a receiver",
    "log left waiting in the slot",
    "break in the log",
    "base copy failed at the sender",
    "base copy larger than the spool",
    "base copy given up by a mirror",
    "page taken from an earlier pass",
    "build that a mirror went on with",
    "mirror built from a sibling",
    "sibling's copy that went on in another pass",
    "runs stitched",
    "timeline crossed",
    "contradicting run refused",
    "fork behind identical WAL",
    "own WAL fetched again",
    "closed by the opening rule",
    "opened again after a lost disk",
    "halt on a fork",
    "halt on a gap",
    "halt on stuck replay",
    "halt on damaged files",
    "damaged page replaced by a sibling's",
    "resumed after a gap",
    "reseed",
    "power cut between two disk calls",
    "power cut after WAL was given and before the standby synced",
    "stale because of a clock or a delay",
    "two plants named",
    "halt beside WAL that nobody vouches for",
    "restart that waited for a sibling",
    "new database that waited for a sibling",
};

struct RareCounts {
  std::array<uint64_t, kRareNames.size()> counts{};

  uint64_t& operator[](Rare path) { return counts[static_cast<size_t>(path)]; }
};

}  // namespace pgdiode::sim
