#include "pagestore/quarantine.h"

namespace pgdiode {

Result<> Quarantine::Load() {
  saved_ = withheld_ = TRY(LoadWithheld(pgdata_));
  std::ignore = SaveWithheld(pgdata_, saved_);  // That sets room aside, and mends a damaged copy.
  return {};
}

Result<> Quarantine::Save() {
  if (saved_ == withheld_ && !save_failed_) return {};
  Result<> written = SaveWithheld(pgdata_, withheld_);
  save_failed_ = !written;
  if (written) saved_ = withheld_;
  if (!Without(withheld_, saved_).empty()) SpoilWithheld(pgdata_);
  return written;
}

std::optional<std::string> Quarantine::Withhold(const WithheldPages& pages, PageMapPublisher& publisher) {
  if (pages == withheld_) return std::nullopt;
  const WithheldPages before = std::exchange(withheld_, pages);
  if (const std::vector<std::string> failed = Tell(publisher); !failed.empty()) return failed.front();
  for (const auto& [path, set] : pages) {
    if (!before.contains(path) && !publisher.shared().Find(path) && RealDisk().Exists(pgdata_ / path))
      return path;
  }
  return std::nullopt;
}

void Quarantine::BeginStart() {
  hidden_maps_.clear();
  wrong_maps_.clear();
}

void Quarantine::Announce(PageMapPublisher& publisher) const {
  Tell(publisher);
  // The standby's buffers begin empty.
  for (PageLedger::Withheld& piece : publisher.shared().withheld())
    publisher.shared().NoteEvicted(piece, piece.evict_at);
}

bool Quarantine::NoteWrongMap(const std::string& path, PageMapPublisher& publisher) {
  wrong_maps_.insert(path);
  const bool news = hidden_maps_.insert(path).second;
  if (news) Tell(publisher);
  return news;
}

void Quarantine::ForgetWrongMapsBut(const FileStamps& files) {
  std::erase_if(wrong_maps_, [&](const std::string& path) { return !files.contains(path); });
}

std::vector<std::string> Quarantine::Tell(PageMapPublisher& publisher) const {
  WithheldPages pages = withheld_;
  for (const std::string& path : hidden_maps_) pages[path].add(Interval(0, 1));
  return publisher.Withhold(pages);
}

}  // namespace pgdiode
