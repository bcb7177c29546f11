// One table for each major version of PostgreSQL, of what differs in its WAL and its files. Each table is the
// one before it, with that version's changes. format.h has what does not differ.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace pgdiode::pg {

// The BKPIMAGE_* flags of a page's image. 0 for one that the version lacks.
struct BkpimageFlags {
  uint8_t apply, compress_pglz, compress_lz4, compress_zstd;
};

// PG_CONTROL_VERSION, and offsets in ControlFileData.
struct ControlFileLayout {
  uint32_t version;
  size_t next_xid, min_recovery_point, backup_start_point, backup_end_point, track_commit_timestamp, blcksz,
      relseg_size, data_checksum_version, crc;
};

struct SysCacheIds {
  int8_t indexrelid, langoid, procoid, relnamensp, reloid, statextdatastxoid, statrelattinh;
};

struct Format {
  int major;
  uint16_t xlog_page_magic;
  uint16_t xlp_first_is_overwrite_contrecord;
  uint16_t xlp_all_flags;
  BkpimageFlags bkpimage;
  uint8_t xlog_dbase_drop;
  size_t xl_xact_stats_item_bytes;
  size_t multixact_offset_bytes;
  bool multixact_truncate_has_ranges;  // Otherwise the record has only what is kept.
  bool prune_sets_visible;             // Otherwise XLOG_HEAP2_VISIBLE does.
  ControlFileLayout control;
  SysCacheIds syscache;

  // No header shows the rest.
  bool invalidations_in_command_order;  // Otherwise a commit lists its last command's first.
  bool hash_squeeze_skips_unchanged;    // Replay gives no LSN to a write page that gains nothing.
  bool twophase_names_have_epoch;
  bool long_member_segment_names;  // In pg_multixact/members.
};

inline constexpr Format kFormat14 = {
    .major = 14,
    .xlog_page_magic = 0xD10D,
    .xlp_first_is_overwrite_contrecord = 0x8,
    .xlp_all_flags = 0xF,
    .bkpimage = {.apply = 0x04, .compress_pglz = 0x02},
    .xlog_dbase_drop = 0x10,
    .multixact_offset_bytes = 4,
    .multixact_truncate_has_ranges = true,
    .control = {1300, 64, 136, 152, 160, 200, 216, 220, 252, 288},
    .syscache = {32, 34, 43, 50, 51, 56, 59},
};

inline constexpr Format kFormat15 = [] {
  Format format = kFormat14;
  format.major = 15;
  format.xlog_page_magic = 0xD110;
  format.bkpimage = {.apply = 0x02, .compress_pglz = 0x04, .compress_lz4 = 0x08, .compress_zstd = 0x10};
  format.xlog_dbase_drop = 0x20;
  format.xl_xact_stats_item_bytes = 12;
  format.syscache = {32, 34, 45, 54, 55, 60, 63};
  format.invalidations_in_command_order = true;
  return format;
}();

inline constexpr Format kFormat16 = [] {
  Format format = kFormat15;
  format.major = 16;
  format.xlog_page_magic = 0xD113;
  return format;
}();

inline constexpr Format kFormat17 = [] {
  Format format = kFormat16;
  format.major = 17;
  format.xlog_page_magic = 0xD116;
  format.control.version = 1700;
  format.hash_squeeze_skips_unchanged = true;
  format.twophase_names_have_epoch = true;
  return format;
}();

inline constexpr Format kFormat18 = [] {
  Format format = kFormat17;
  format.major = 18;
  format.xlog_page_magic = 0xD118;
  format.xl_xact_stats_item_bytes = 16;
  format.control.version = 1800;
  format.control.crc = 292;
  format.syscache = {34, 36, 47, 56, 57, 62, 65};
  return format;
}();

inline constexpr Format kFormat19 = [] {
  Format format = kFormat18;
  format.major = 19;
  format.xlog_page_magic = 0xD122;
  format.xlp_first_is_overwrite_contrecord = 0x4;
  format.xlp_all_flags = 0x7;
  format.multixact_offset_bytes = 8;
  format.multixact_truncate_has_ranges = false;
  format.prune_sets_visible = true;
  format.control = {1905, 72, 144, 160, 168, 208, 224, 228, 268, 308};
  format.long_member_segment_names = true;
  return format;
}();

inline constexpr std::array kFormats = {kFormat14, kFormat15, kFormat16, kFormat17, kFormat18, kFormat19};
inline constexpr int kOldestMajor = kFormats.front().major, kNewestMajor = kFormats.back().major;

// The newest table whose key is at most `value`, or else the oldest. So any input has a table, and it is for
// the caller to refuse a version that is not supported.
constexpr const Format& FormatBy(int64_t value, auto key) {
  size_t index = kFormats.size() - 1;
  while (index > 0 && key(kFormats[index]) > value) --index;
  return kFormats[index];
}
constexpr const Format& FormatOf(int major) {
  return FormatBy(major, [](const Format& format) { return format.major; });
}
constexpr const Format& FormatOfWalPage(uint16_t magic) {
  return FormatBy(magic, [](const Format& format) { return format.xlog_page_magic; });
}
constexpr const ControlFileLayout& LayoutOfControlFile(uint32_t version) {
  return FormatBy(version, [](const Format& format) { return format.control.version; }).control;
}

}  // namespace pgdiode::pg
