#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "pagestore/page_tag.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// An undo log of one file's tags. The manifest runs ahead of replay, and a start from a stand-in needs the
// tags as they were where replay stopped.
struct TagUndo {
  struct Change {
    Lsn lsn = 0;  // The end of the record.
    uint32_t page = 0;
    PageTag before = kZeroTag;
  };

  // For each page that has changed after `position`, the tag that it had there.
  std::map<uint32_t, PageTag> TagsAt(Lsn position) const {
    std::map<uint32_t, PageTag> tags;
    for (const Change& change : changes) {
      if (change.lsn > position) tags.try_emplace(change.page, change.before);
    }
    return tags;
  }

  void ForgetUpTo(Lsn position) {
    changes.erase(changes.begin(), std::ranges::upper_bound(changes, position, {}, &Change::lsn));
    if (changes.size() < changes.capacity() / 8) changes.shrink_to_fit();
  }

  std::vector<Change> changes;  // In the WAL's order.
};

}  // namespace pgdiode
