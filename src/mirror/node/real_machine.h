#pragma once

#include "base/lull.h"
#include "mirror/lifecycle.h"
#include "mirror/node/assembly.h"
#include "mirror/node/siblings.h"
#include "mirror/proof/early_digests.h"
#include "ops/node/config.h"

namespace pgdiode {

class VaultKeeper;

// This machine's threads, sockets, clocks and PostgreSQL, for a mirror's lifecycle.
class RealMachine final : public Machine {
 public:
  // It notifies `news` of frames and of changes in a standby. All must outlive this.
  RealMachine(const MirrorConfig& config, const Lull& lull, Signal& news)
      : config_(config), lull_(lull), news_(news) {}

  // Mistakes that would otherwise show only once a base copy had come.
  Result<> CheckPostgres() const;
  // Call before the lifecycle's first step. `vault` may be null.
  void Serve(const MirrorContext& context, VaultKeeper* vault) {
    context_ = &context;
    vault_ = vault;
  }
  const Siblings& siblings() const { return siblings_; }
  EarlyDigestsSlot& early_digests() { return early_digests_; }

  Instant now() const override { return Now(); }
  WallTime wall() const override { return WallNow(); }
  Disk& disk() override { return RealDisk(); }
  void Log(const std::string& event, const std::string& text, bool lasting) override;

  Lsn RestartPoint(const Path& pgdata) override;
  Lsn EndOfStandby(const Path& pgdata) override;
  Result<std::unique_ptr<Standby>> StartStandby(const Path& pgdata, const Branch& branch, WalFeed& feed,
                                                bool for_readers) override;
  Result<std::unique_ptr<Activity>> Attend(Replica& replica) override;

  std::unique_ptr<Activity> StartPulls(FrameSink& sink) override;
  std::unique_ptr<Transfer> UnpackCopy(CopyFetcher& fetcher, const Path& directory) override;
  std::unique_ptr<Transfer> CopySibling(size_t sibling, const Workshop& workshop,
                                        const Path& directory) override;
  std::unique_ptr<Transfer> Assemble(const Workshop& workshop, CopyFetcher& fetcher) override;
  std::unique_ptr<PatchCheck> CheckPatch(const Workshop& workshop, CopyFetcher& fetcher,
                                         const Patient& patient) override;
  std::unique_ptr<Transfer> Finish(const Workshop& workshop, const Path& directory) override;
  std::unique_ptr<Transfer> Repair(Replica& replica) override;
  uint64_t FreeBytes() override;
  uint64_t DiskId() override;
  uint64_t SizeOf(const Path& pgdata) override;

 private:
  const MirrorConfig& config_;
  const Lull& lull_;
  Signal& news_;
  Siblings siblings_{config_.siblings, *config_.keys.channel};
  const MirrorContext* context_ = nullptr;
  VaultKeeper* vault_ = nullptr;
  Assembly assembly_;
  EarlyDigestsSlot early_digests_;
};

}  // namespace pgdiode
