#include "mirror/node/real_machine.h"

#include "link/channel/frame_stream.h"
#include "link/clocks/this_boot.h"
#include "mirror/lending/archive_feed.h"
#include "mirror/node/receivers_wal.h"
#include "mirror/node/repairs.h"
#include "mirror/node/transfers.h"
#include "mirror/proof/own_pages.h"
#include "mirror/pull.h"
#include "pagestore/stamps.h"
#include "past/keeper/vault_keeper.h"
#include "standby/process/disk_reserve.h"
#include "standby/process/pgdata.h"
#include "standby/process/programs.h"

namespace pgdiode {
namespace {

struct Services final : Activity {
  std::unique_ptr<TcpServer> archive;
  Threads threads;
};

}  // namespace

Result<> RealMachine::CheckPostgres() const {
  const StandbyConfig& standby = config_.standby;
  TRY(CheckBinDir(standby.bin_dir, standby.root));
  // The port may still be held by the standby of a mirror that was killed, which the new one will end.
  for (const auto& database : TRY(ListDatabases(RealDisk(), config_.data_dir))) {
    if (RealDisk().Exists(PgdataOf(database.second) / "postmaster.pid")) return {};
  }
  for (const Instant deadline = Now() + 10s;; Sleep(100ms, {})) {
    const auto free = Listen({standby.host, standby.port});
    if (free) return {};
    if (Now() > deadline)
      return Fail(free.error().message, "set postgres.listen to an address of this machine, and a free port");
  }
}

void RealMachine::Log(const std::string& event, const std::string& text, bool lasting) {
  config_.logbook->Note(event, text);
  if (lasting) std::ignore = config_.logbook->Flush();  // A failure shows in the status, and is tried again.
}

Lsn RealMachine::RestartPoint(const Path& pgdata) { return pgdiode::RestartPoint(pgdata); }

Lsn RealMachine::EndOfStandby(const Path& pgdata) { return pgdiode::EndOfStandby(pgdata); }

Result<std::unique_ptr<Standby>> RealMachine::StartStandby(const Path& pgdata, const Branch& branch,
                                                           WalFeed& feed, bool for_readers) {
  StandbyConfig config = config_.standby;
  config.pgdata = pgdata;
  config.layout = branch.layout;
  config.on_change = [this] { news_.Notify(); };
  if (!for_readers) config.port = 0;
  if (for_readers) {
    config.peers = &siblings_;
    config.log_backlog = config_.data_dir / "log-backlog";
    config.wal_ahead = [this, system_id = branch.layout.system_id,
                        notes = pgdata.parent_path() / "revocations"](
                           const std::optional<OtherHistory>& history, const std::stop_token& stop) {
      return std::make_unique<ReceiversWal>(config_, context_->sources, system_id, notes, stop, history);
    };
  }
  return Standby::Start(config, TRY(ParseInventory(branch.inventory)), feed);
}

Result<std::unique_ptr<Activity>> RealMachine::Attend(Replica& replica) {
  auto services = std::make_unique<Services>();
  if (replica.for_readers() && config_.archive) {
    const auto open = [this, &replica](const std::stop_token& stop) -> Result<std::unique_ptr<WalFeed>> {
      if (!replica.admitting()) return Fail("this mirror is not open yet", "its status says why");
      return std::make_unique<ArchiveFeed>(config_, replica.follower(), stop);
    };
    const Branch branch = replica.follower().branch();
    const int major_version = TRY(ParseInventory(branch.inventory)).version / 10000;
    services->archive =
        TRY(StartArchiveServer(*config_.archive, config_.standby.tls, {branch.layout, major_version, open}));
  }
  if (replica.for_readers() && vault_ != nullptr) {
    services->threads.Start("vault-wal", [this, &replica](const std::stop_token& stop) {
      vault_->RecordWal(replica, context_->sources, stop);
    });
  }
  services->threads.Every("disk", 1s, [this, &replica, tip = replica.follower().end().lsn] {
    context_->troubles.Note("keeper", NoteKeeper(replica.directory(), config_.name, tip));
    replica.Maintain();
  });
  return services;
}

std::unique_ptr<Activity> RealMachine::StartPulls(FrameSink& sink) {
  auto services = std::make_unique<Services>();
  const auto lead = std::make_shared<Lead>();
  for (size_t index = 0; index < config_.receivers.size(); ++index) {
    services->threads.Start("pull", [this, index, &sink, lead](const std::stop_token& stop) {
      FrameStream stream(config_.receivers[index], *config_.keys.channel, *lead, index, stop);
      Pull pull(*context_, index, sink);
      const FrameStream::Next next = [&] {
        std::optional<FetchRequest> request = pull.Next();
        if (request && request->wait > 0s && lull_.at_rest()) request->linger = FrameStream::kLongestLinger;
        return request;
      };
      const FrameStream::Take take = [&](const FetchRequest& request, const auto& frames) {
        pull.Take(request, frames);
        if (frames && !frames->empty()) news_.Notify();
        return !pull.failed();
      };
      while (!stop.stop_requested()) {
        stream.Step(next, take);
        // A sleep of none still lasts the timer's slack.
        if (stream.idle() && pull.pause() > 0s) Sleep(pull.pause(), stop);
      }
      pull.ForgetFailure();
    });
  }
  return services;
}

std::unique_ptr<Transfer> RealMachine::UnpackCopy(CopyFetcher& fetcher, const Path& directory) {
  return StartUnpackingCopy(fetcher, directory);
}

std::unique_ptr<Transfer> RealMachine::CopySibling(size_t sibling, const Workshop& workshop,
                                                   const Path& directory) {
  return StartCopyingSibling(config_, *context_, config_.siblings[sibling], workshop, directory,
                             early_digests_);
}

std::unique_ptr<Transfer> RealMachine::Assemble(const Workshop& workshop, CopyFetcher& fetcher) {
  return assembly_.Assemble(workshop, fetcher);
}

std::unique_ptr<PatchCheck> RealMachine::CheckPatch(const Workshop& workshop, CopyFetcher& fetcher,
                                                    const Patient& patient) {
  return assembly_.CheckPatch(workshop, fetcher, patient);
}

std::unique_ptr<Transfer> RealMachine::Finish(const Workshop& workshop, const Path& directory) {
  return assembly_.Finish(workshop, directory);
}

std::unique_ptr<Transfer> RealMachine::Repair(Replica& replica) { return StartRepair(config_, replica); }

uint64_t RealMachine::FreeBytes() {
  std::error_code error;  // What is unknown counts as plenty.
  const std::filesystem::space_info disk = std::filesystem::space(config_.data_dir, error);
  return disk.available - std::min(disk.available, DiskReserve(disk.capacity));
}

uint64_t RealMachine::DiskId() { return pgdiode::DiskId(config_.data_dir); }

uint64_t RealMachine::SizeOf(const Path& pgdata) {
  uint64_t bytes = 0;
  for (const auto& [path, stamp] : ReadStamps(pgdata).value_or(FileStamps())) bytes += stamp.bytes;
  return bytes;
}

}  // namespace pgdiode
