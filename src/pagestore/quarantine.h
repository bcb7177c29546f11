#pragma once

#include "pagestore/page_map_publisher.h"

namespace pgdiode {

// Keeps a standby's readers from the pages that are in doubt, and from visibility maps with wrong bits.
// For one thread at a time.
class Quarantine {
 public:
  explicit Quarantine(Path pgdata) : pgdata_(std::move(pgdata)) {}

  // Pages stay withheld from one start to the next, and from one process to the next once they are saved.
  Result<> Load();
  Result<> Save();
  const WithheldPages& saved() const { return saved_; }
  // Releases all others. Returns a file whose pages this start cannot withhold, if there is one.
  std::optional<std::string> Withhold(const WithheldPages& pages, PageMapPublisher& publisher);

  // A hidden map reads as empty. Replay does not clear a bit that it cannot see, so the map stays hidden
  // until the next start, which clears the wrong bits.
  void BeginStart();
  void HideMap(const std::string& path) { hidden_maps_.insert(path); }
  bool hides(const std::string& path) const { return hidden_maps_.contains(path); }
  // Tells a standby that has yet to start of all this.
  void Announce(PageMapPublisher& publisher) const;

  // The maps whose last check under the running standby found a wrong bit.
  const std::set<std::string>& wrong_maps() const { return wrong_maps_; }
  // It also hides the map. Returns whether that is news.
  bool NoteWrongMap(const std::string& path, PageMapPublisher& publisher);
  void ForgetWrongMap(const std::string& path) { wrong_maps_.erase(path); }
  void ForgetWrongMapsBut(const FileStamps& files);

 private:
  // As PageMapPublisher::Withhold().
  std::vector<std::string> Tell(PageMapPublisher& publisher) const;

  const Path pgdata_;
  WithheldPages withheld_;
  WithheldPages saved_;
  bool save_failed_ = false;
  std::set<std::string> hidden_maps_;
  std::set<std::string> wrong_maps_;
};

}  // namespace pgdiode
