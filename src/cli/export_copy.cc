#include <fmt/ranges.h>

#include "base/units.h"
#include "cli/disk_writer.h"
#include "cli/media.h"
#include "cli/progress.h"
#include "ops/node/node.h"
#include "sender/node/courier.h"

namespace pgdiode {
namespace {

constexpr Duration kSenderPatience = 2min;
constexpr Duration kUsualWait = 5s;
constexpr Duration kExplainInterval = 1min;

// One run of `pgdiode export --copy`.
class CopyExport {
 public:
  explicit CopyExport(const SenderConfig& config) : config_(config) {}

  Result<> Run(const std::vector<Path>& directories, bool afresh) {
    disks_ = TRY(DiskWriter::Open(config_, directories, std::bind_front(&CopyExport::TellDurable, this)));
    if (!disks_->HasRoom()) return Full(directories, "");
    const RunId begun = afresh ? 0 : disks_->label().copy;
    sender_.emplace(TRY(CommandStream::Begin(config_.data_dir, fmt::format("{} {}", kExportCommand, begun))));
    for (;;) {
      const auto message = TRY(sender_->Receive(Now() + kSenderPatience));
      if (!message) return Fail("the sender does not answer", "check its status, and run this again");
      if (message->kind == CommandStream::kDone) return Report();
      if (message->kind == kProgressMessage) {
        TRY(disks_->SyncSoon());
        Show(ByteReader(message->bytes));
      } else if (!TRY(Write(message->bytes))) {
        return Full(directories, afresh && !disks_->used().empty() ? ", without --afresh" : "");
      }
    }
  }

 private:
  // If the sender has gone, the next message says so.
  void TellDurable(RunId run, uint64_t position) {
    Bytes message;
    ByteWriter(message).U64(run);
    ByteWriter(message).U64(position);
    std::ignore = sender_->Send(kDurableMessage, message, {});
  }

  void Say(const std::string& line) {
    if (progress_) progress_->Erase();
    fmt::print("{}\n", line);
    std::ignore = std::fflush(stdout);
  }

  // Every copy waits for its last WAL for a moment.
  void ExplainWait(uint64_t unsent_wal) {
    if (unsent_wal == 0) explain_at_ = Now() + kUsualWait;
    if (Now() < explain_at_) return;
    explain_at_ = Now() + kExplainInterval;
    Say(fmt::format(
        "The plant has been read. The copy ends once {} of WAL have crossed the link, so let this run.",
        FormatBytes(static_cast<double>(unsent_wal))));
  }

  void Show(ByteReader in) {
    const uint64_t read = in.U64();
    const uint64_t estimated = in.U64();
    const uint64_t unsent_wal = in.U64();
    if (read < std::exchange(read_, read)) progress_.reset();
    if (!progress_ && read > 0) progress_.emplace("Reading the plant", estimated);
    // While it reads, its troubles are not the copy's.
    const std::string trouble(read == 0 || unsent_wal > 0 ? AsText(in.rest()) : "");
    ExplainWait(unsent_wal);
    if (std::exchange(trouble_, trouble) != trouble && !trouble.empty()) Say("The sender says: " + trouble);
    if (progress_) progress_->Show(read);
  }

  Result<bool> Write(ByteView bytes) {
    const std::optional<Frame> frame = Frame::Parse(bytes);
    if (!frame) return Fail("the sender has sent something that is not a frame");
    const FrameHeader& header = frame->header();
    const RunId copy = disks_->label().copy;
    if (header.start == 0 && copy != 0) {
      Say(CopyBasis::Of(header).parent != 0
              ? fmt::format(
                    "Going on with base copy {}. The plant is read from its start, and only new pages "
                    "are written.",
                    FormatRun(copy))
              : fmt::format("Beginning afresh. The files of base copy {} are of no use, so delete them.",
                            FormatRun(copy)));
    }
    const size_t used = disks_->used().size();
    const bool added = TRY(disks_->Add(*frame));
    if (added && (disks_->used().size() != used || disks_->label().copy != copy)) {
      const auto& [disk, directory] = *disks_->used().rbegin();
      Say(fmt::format("Writing disk {} of base copy {} in {}.", disk, FormatRun(disks_->label().copy),
                      directory.string()));
    }
    written_ += bytes.size();
    return added;
  }

  static Result<> Full(const std::vector<Path>& directories, std::string_view how) {
    std::vector<std::string> names(directories.begin(), directories.end());
    return Fail(fmt::format("there is no more room in {}, so the base copy is not complete",
                            fmt::join(names, " or ")),
                fmt::format("keep what has been written, mount another disk, and run this again with that{}. "
                            "Of the plant's own disk, it takes only half of the free space",
                            how));
  }

  Result<> Report() {
    if (!disks_->ended()) return Fail("the running sender cannot write a base copy to disks", "restart it");
    const DiskLabel& label = disks_->label();
    Say(
        fmt::format("Base copy {} is complete, on {} disk{}. This run wrote {}.\n"
                    "It is signed and sealed, so keep it apart from the key files.",
                    FormatRun(label.copy), label.disk, label.disk == 1 ? "" : "s",
                    FormatBytes(static_cast<double>(written_))));
    return {};
  }

  const SenderConfig& config_;
  std::optional<CommandStream> sender_;
  Instant explain_at_ = Instant::max();
  std::unique_ptr<DiskWriter> disks_;  // It tells the sender, so ends first.
  std::optional<Progress> progress_;
  std::string trouble_;
  uint64_t read_ = 0;
  uint64_t written_ = 0;
};

}  // namespace

Result<> ExportCopy(const Path& config_path, const std::vector<Path>& directories, bool afresh) {
  if (TRY(ConfiguredRole(config_path)) != Role::kSender)
    return Fail("only a sender can write a base copy to disks",
                "run this on the plant, with the sender's file");
  const SenderConfig config = TRY(LoadSenderConfig(config_path));
  return CopyExport(config).Run(directories, afresh);
}

}  // namespace pgdiode
