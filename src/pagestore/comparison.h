// Holds what was read from a standby's files against its Manifest. No result counts until the manifest's
// blocks() have passed Check().
#pragma once

#include "pagestore/manifest.h"
#include "pagestore/page.h"
#include "pgformat/versions.h"

namespace pgdiode {

// A part of a file. Only a relation's files have more than one.
struct Slice {
  static constexpr uint32_t kPages = 128;
  static constexpr size_t kBytes = kPages * kPageBytes;

  std::string_view path;
  uint32_t first_page = 0;
  std::optional<uint64_t> file_bytes;  // Nothing if there is no such file.
  ByteView bytes;                      // kBytes, unless the file ends sooner.

  // A page that the file does not hold whole is zeros.
  ByteView Page(uint32_t index) const;
};

// Where the files came from, when there is no manifest for them yet.
enum class Provenance {
  kPlant,      // Just now, so a bad page is torn by the reading or is bad there too.
  kInherited,  // An earlier release ran a standby on them.
};

// What Learn() makes of a page that is not invalid.
PageTag TagOfCopiedPage(ByteView page, PageState state);

// Adds the slice to the manifest as it is. Give a log's segments in falling order. Returns false if it holds
// a page that must still be compared.
bool Learn(Manifest& manifest, const Slice& slice, Provenance provenance);

// The first way in which the slice is wrong. It must have been read after the standby reached the manifest's
// settled(), and before it was given any WAL beyond position(). What the manifest could not foresee is
// learned.
std::optional<std::string> Compare(Manifest& manifest, const Slice& slice,
                                   const pg::Format& format = pg::kFormats.front());

// Whether it is the main fork of an unlogged relation, which the server removes at each start.
bool IsUnlogged(const Manifest& manifest, const FileName& name);

// A visibility map calls a settled page of its table all-visible, and the manifest does not. That is never
// damage, since a clear bit is always safe. The page may bear it out, which Compare() then learns.
struct DoubtfulBit {
  uint32_t block = 0;      // Of the table.
  bool unsettled = false;  // The map's page is, so replay would bring the bit back after a start.
};
bool IsDoubtful(const Manifest& manifest, const std::string& table_path, uint32_t index);
std::vector<DoubtfulBit> FindDoubtfulBits(const Manifest& manifest, const Slice& map);

// A crash can tear a page that replay must read before the WAL gives it whole: the plant logs no image of a
// page that it only makes all-visible, unless it has checksums itself. These are the slice's invalid pages
// that can be made sound without vouching for anything unproven, as they should be written. Only for a
// stopped standby, whose manifest has been rewound and has not settled since.
//
// Of a visibility map, they are its pages without the bits that the manifest does not vouch for, settled or
// not. Replay need not clear those.
std::map<uint32_t, Bytes> MendTornPages(const Manifest& manifest, const Slice& slice);

// Whether it is of a table or an index, and has a page that is torn or corrupt.
bool HasInvalidPage(const Slice& slice);
// The slice's first unsettled page that is invalid, and that replay from `from` cannot rebuild.
std::optional<std::string> FindLostPage(const Manifest& manifest, const Slice& slice, Lsn from);

// A standby moves ControlFile::reach before it writes a page, so one beyond that is from another time.
std::optional<std::string> FindPageBeyond(const Slice& slice, Lsn reach);

// The first pages of the slices that Compare() must see, if MendTornPages() is to know them.
std::set<uint32_t> UnguardedSlices(const Manifest& manifest, std::string_view path);

// How many of the file's pages a check must cover, even if the file is shorter.
uint32_t ExpectedPages(const Manifest& manifest, std::string_view path);

}  // namespace pgdiode
