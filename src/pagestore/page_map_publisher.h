#pragma once

#include <sys/mman.h>

#include <memory>

#include "base/fd.h"
#include "pagestore/alarm.h"
#include "pagestore/manifest.h"
#include "pagestore/mark_spiller.h"
#include "pagestore/shared_page_map.h"
#include "pagestore/stamps.h"
#include "pagestore/withheld.h"

namespace pgdiode {

// The mirror's side of the PageLedger of one start of its standby.
class PageMapPublisher {
 public:
  // `files` are all that the stopped standby has. `blocks` are those of the page map that it will open.
  static Result<std::unique_ptr<PageMapPublisher>> Make(const FileStamps& files, BlockCache& blocks);
  PageMapPublisher(const PageMapPublisher&) = delete;
  PageMapPublisher& operator=(const PageMapPublisher&) = delete;
  // That standby must have stopped, since its blocks are now put to other uses.
  ~PageMapPublisher();

  int descriptor() const { return memory_.get(); }
  PageLedger& shared() const { return *shared_; }

  // The manifest must have had all WAL that has touched those files, and be fit for Compare(). Call it until
  // it succeeds.
  Result<> Publish(const Manifest& manifest);
  // Takes back the tags of all tables and indexes, after Manifest::Unlearn().
  void Withdraw(const Manifest& manifest);
  // Whether a read that was refused for this would be again.
  bool StillRefuses(const PageLedger::Refusal& refusal) const;
  // The bad pages that the standby has read since the last call.
  std::vector<PageAlarm> TakeAlarms();
  bool has_published() const { return has_published_; }
  // The SLRU segments that Publish() gave no digest, and so need PublishSlru(). The standby verifies the
  // rest.
  std::vector<std::string>& unread_slrus() { return unread_slrus_; }
  // An SLRU's pages have no LSN, so they are held to `bytes`, which were read from that file since Make().
  void PublishSlru(std::string_view path, ByteView bytes);
  // The same for a visibility map, from `first_page` on. The first reading of each page stands.
  void PublishVisibilityMap(const std::string& path, uint32_t first_page, ByteView bytes);

  // All others are released. Returns the files for which it has just run out of room.
  std::vector<std::string> Withhold(const WithheldPages& pages);

  // Call it often while the standby runs. As in MarkSpiller, but after a failure it rests for some seconds,
  // so that the caller gets to its other work.
  Result<> SpillMarks(uint32_t least_buffers);

 private:
  struct Unmap {
    void operator()(PageLedger* shared) const { munmap(shared, sizeof(PageLedger)); }
  };

  // As it was at the start. Replay may since have given its record to another file, which has no tagged
  // pages.
  struct StartFile {
    uint32_t number = 0;
    uint32_t pages = 0;
    uint32_t first_tag = 0;  // Of a visibility map.
  };

  PageMapPublisher(Fd memory, PageLedger* shared, BlockCache& blocks)
      : memory_(std::move(memory)), shared_(shared), blocks_(&blocks), spiller_(shared->written_, blocks) {}
  uint32_t AllocateTags(size_t count);
  // In order, the pages of the file that need not have the manifest's tag.
  static std::vector<PageLedger::TagRun> FindRuns(const Manifest& manifest, const std::string& path);
  void PublishFile(const StartFile& start, const Expectation& file, std::span<const PageLedger::TagRun> runs);
  void PublishDigests(const Manifest& manifest);

  Fd memory_;
  std::unique_ptr<PageLedger, Unmap> shared_;
  BlockCache::Ptr blocks_;
  MarkSpiller spiller_;
  Instant next_spill_;
  std::vector<uint32_t> retained_;  // The blocks that have been published.
  uint32_t tags_used_ = 0;
  uint32_t tag_blocks_used_ = 0;
  uint32_t tag_runs_used_ = 0;
  bool withdrawn_ = false;
  std::vector<std::pair<std::string, StartFile>> files_;
  std::map<std::string, StartFile> maps_;  // Which are not among `files_`.
  std::vector<std::string> slrus_;
  std::vector<std::string> unread_slrus_;
  bool has_published_ = false;
  // By file and first page. Null where it has failed.
  std::map<std::pair<std::string, uint32_t>, PageLedger::Withheld*> withheld_;
};

}  // namespace pgdiode
