#include "base/work_pool.h"
#include "cli/disk_set.h"
#include "cli/media.h"
#include "cli/progress.h"
#include "link/channel/client.h"
#include "ops/node/config.h"

namespace pgdiode {
namespace {

constexpr Duration kReceiverPatience = 2min;

// Answers a receiver's fetches from the disks, and reads each next batch while the receiver stores the last.
class CopyServer {
 public:
  CopyServer(const ReceiverConfig& config, DiskSet& disks) : config_(config), disks_(disks) {}

  Result<> Run() {
    uint64_t total = 0;
    for (const RunSummary& pass : disks_.offer().runs) total += length(pass.held);
    Progress progress("Importing the base copy", total);
    const auto channel = TRY(FromReceiver(Channel::Connect(config_.channel, *config_.keys.channel, {})));
    channel->SetPatience(kReceiverPatience);
    TRY(FromReceiver(channel->Send(EncodeRequest(disks_.offer()))));
    for (Bytes message; !(message = TRY(FromReceiver(channel->Receive()))).empty();) {
      const Request request = TRY(ParseRequest(message));
      const auto* fetch = std::get_if<FetchRequest>(&request);
      if (!fetch) return Fail("the receiver has sent a request that is not a fetch");
      if (fetch->run == 0) {
        TRY(FromReceiver(channel->Send(EncodeFrames({}))));
        continue;
      }
      Batch batch = next_.valid() ? next_.get() : Batch{};
      if (batch.run != fetch->run || batch.from != fetch->from) batch = TRY(Read(*fetch));
      if (batch.end < fetch->until) {
        // A failure shows once the receiver asks for that.
        const auto read = std::make_shared<std::packaged_task<Batch()>>(
            [this, next = FetchRequest{fetch->run, batch.end}] { return Read(next).value_or(Batch{}); });
        next_ = read->get_future();
        reader_.Add([read] { (*read)(); });
      }
      TRY(FromReceiver(channel->Send(batch.encoded)));
      progress.Show(Before(fetch->run, batch.end));
    }
    return {};
  }

 private:
  struct Batch {
    RunId run = 0;
    uint64_t from = 0;
    uint64_t end = 0;
    Bytes encoded;
  };

  Result<Batch> Read(const FetchRequest& request) {
    const std::vector<Frame> frames = TRY(disks_.Read(request));
    return Batch{request.run, request.from, frames.back().header().end, EncodeFrames(frames)};
  }

  // How much of the offer lies before that position.
  uint64_t Before(RunId run, uint64_t position) const {
    uint64_t bytes = 0;
    for (const RunSummary& pass : disks_.offer().runs) {
      if (pass.run == run) return bytes + length(pass.held & Interval(0, position));
      bytes += length(pass.held);
    }
    return bytes;
  }

  template <typename T>
  Result<T> FromReceiver(Result<T> result) const {
    if (!result) result.error() = RefusalOfImport(config_.channel, result.error());
    return result;
  }

  const ReceiverConfig& config_;
  DiskSet& disks_;
  std::future<Batch> next_;
  WorkPool reader_{"read-disk", 1};
};

}  // namespace

Result<> ImportCopy(const Path& config_path, const std::vector<Path>& paths) {
  const ReceiverConfig config = TRY(LoadReceiverConfig(config_path));
  DiskSet disks =
      TRY(DiskSet::Open(paths, config.keys.verifier, TRY(KeyFile::Read(config.keys.file)).export_keys()));
  const DiskLabel& last = disks.last();
  const auto catalog = ReceiverClient(config.channel, *config.keys.channel, {}).Describe({});
  if (!catalog) return Fail(RefusalOfImport(config.channel, catalog.error()));
  for (const RunId run : catalog->roll.Disowned()) {
    if (!disks.log_runs().contains(run)) continue;
    return Fail(
        fmt::format("base copy {} in {} is of run {}, which this receiver does not take for the plant's",
                    FormatRun(last.copy), paths.front().string(), FormatRun(run)),
        "export it again once `pgdiode name-plant` has named the plant");
  }
  TRY(CopyServer(config, disks).Run());
  if (disks.offer().runs.back().facts.copy_size == 0) {
    fmt::print("Imported base copy {} up to the end of disk {}. Go on with disk {}.\n", FormatRun(last.copy),
               last.disk, last.disk + 1);
  } else {
    fmt::print(
        "Imported all of base copy {}. A mirror that has a database takes it only on `pgdiode reseed`.\n",
        FormatRun(last.copy));
  }
  return {};
}

}  // namespace pgdiode
