#pragma once

#include <memory>
#include <mutex>

#include "link/channel/messages.h"

namespace pgdiode {

// What a receiver offers without holding it: its peers' WAL, and the exports and disks that are being
// imported. A mirror's fetch of it is forwarded, and nothing is kept. So it needs no room, and each mirror
// reads at its own position and pace. Thread-safe.
class Upstreams {
  struct Entry;

 public:
  // A peer or an export, for as long as this object lasts.
  class Source {
   public:
    // `peer` is its address, or empty for an export. `read` is called by one thread at a time.
    Source(Upstreams& all, std::string peer, FrameReader read);
    Source(const Source&) = delete;
    Source& operator=(const Source&) = delete;
    ~Source();  // Waits for a read that is under way.

    void Offer(std::vector<RunSummary> runs);
    // Offers the runs of a peer's catalog, or none if the peer has not answered. Returns its argument.
    Result<Catalog> Hear(Result<Catalog> catalog);
    Result<std::vector<Frame>> Read(const FetchRequest& request);

   private:
    Upstreams& all_;
    const std::shared_ptr<Entry> entry_;
  };

  // `check` judges the signature of each frame from a peer. An export's reader has to do that itself.
  explicit Upstreams(std::function<Result<>(const Frame&)> check) : check_(std::move(check)) {}

  // Adds the exports' WAL to `runs`, and if `peers_below` is given, their copies and the peers' WAL below
  // that. Later WAL is never forwarded from a peer, so that one which hangs cannot delay the live log.
  void AddOffers(std::vector<RunSummary>& runs, std::optional<Lsn> peers_below);
  bool Offers(RunId run) const;
  // Gives no frames if no source that offers them can be read.
  std::vector<Frame> Forward(const FetchRequest& request);
  // A peer that has never answered, and so has told of none of its mirrors.
  std::optional<std::string> UnheardPeer() const;

 private:
  struct Entry {
    std::string peer;
    FrameReader read;  // Under `reading`. Null once the Source is gone.
    std::mutex reading;
    std::vector<RunSummary> runs;  // This and the next are under `mutex_`.
    bool heard = false;

    Result<std::vector<Frame>> Read(const FetchRequest& request);
  };

  const std::function<Result<>(const Frame&)> check_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<Entry>> entries_;
  Lsn peers_below_ = 0;  // As last offered.
};

}  // namespace pgdiode
