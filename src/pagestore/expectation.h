// What one of a standby's files must hold.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "pagestore/page_tag.h"
#include "pagestore/paged_array.h"
#include "pagestore/tag_undo.h"
#include "pagestore/unsettled_pages.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// A server that starts may add an empty page to a log, with no record, so zeros at its end do not count.
uint32_t DigestOfLog(ByteView segment);

struct Expectation {
  enum Form : uint8_t {
    kTags,       // Of a relation's pages.
    kImage,      // Its very bytes, followed by any number of zeros.
    kDigest,     // Their CRC-32C.
    kUnlearned,  // Nothing, until it has been seen at rest.
  };
  // A page that was made all-visible by records that do not hold it. Replay reads it from the file, where it
  // may or may not have that change yet.
  struct Marked {
    Lsn first = 0;
    Lsn last = 0;
    PageTag before = kZeroTag;
    std::optional<uint32_t> digest;  // DigestWithoutHints(), once the page has been seen sound.
  };
  // A record that changes a page which the WAL may not give whole first, since full_page_writes was off.
  struct Step {
    Lsn lsn = 0;
    PageTag before = kZeroTag;
  };
  // Bits of an image that a record writes.
  struct Span {
    Lsn lsn = 0;
    uint32_t offset = 0;
    uint16_t size = 0;
    uint8_t mask = 0;
  };

  Form form = kTags;
  Lsn written_at = 0;  // The end of the last record that writes it.
  PagedArray<PageTag> tags;
  std::map<uint32_t, Marked> marked;
  std::map<uint32_t, std::vector<Step>>
      steps;                  // The unsettled ones. The file has the page from before one, or after all.
  std::set<uint32_t> early;   // Where the image has a word that the file may still lack.
  std::set<uint32_t> rotten;  // Pages that came so from the plant.
  // In another form than kImage, of a segment of commit times: just the commits that came since.
  // In kTags: the seals of some pages, as in seals.h.
  PagedArray<uint8_t> image;
  uint32_t digest = 0;

  // Not stored, since the WAL after the redo point gives them again.
  UnsettledPages unsettled_pages;
  std::vector<Span> unsettled_spans;
  TagUndo undo;  // Stored apart, by Manifest::EncodeUndo().

  enum class Encoding {
    kPaged,  // Has the places of its arrays' blocks.
    kFlat,   // Has their content.
  };
  void Encode(ByteWriter& out, Encoding encoding) const;
  static std::optional<Expectation> Parse(ByteReader& in, Encoding encoding, BlockCache& blocks);
};

}  // namespace pgdiode
