#include "standby/access/role_updates.h"

#include <boost/algorithm/hex.hpp>

#include "pagestore/page.h"
#include "pagestore/page_image.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {
namespace {

// access/htup_details.h. A record's xl_heap_header is the five bytes before the bitmap of nulls.
constexpr size_t kSizeOfHeapTupleHeader = 23, kSizeOfHeapHeader = 5;
constexpr uint16_t kHeapHasNull = 1;

// catalog/pg_authid.h. rolconnlimit is the last column of a fixed size, and rolvaliduntil is the last of all.
constexpr size_t kRolconnlimitAt = 76, kFixedBytes = 80;
constexpr uint16_t kHasValidUntil = 1 << 11;

struct RoleRow {
  Bytes data;  // As in the heap.
  uint16_t not_null = 0;

  bool complete() const { return data.size() >= kFixedBytes + (not_null & kHasValidUntil ? 8 : 0); }
  uint32_t oid() const { return LoadNative<uint32_t>(data, 0); }
  // No limit is -1, and so the highest.
  uint32_t connection_limit() const { return LoadNative<uint32_t>(data, kRolconnlimitAt); }
  int64_t valid_until() const {
    return not_null & kHasValidUntil ? LoadNative<int64_t>(data, data.size() - 8) : INT64_MAX;
  }
  Bytes OtherColumns() const {
    Bytes rest = data;
    rest.resize(not_null & kHasValidUntil ? rest.size() - 8 : (rest.size() + 7) / 8 * 8);
    StoreNative<uint32_t>(rest, kRolconnlimitAt, 0);
    return rest;
  }
  bool Renews(const RoleRow& old) const {
    return OtherColumns() == old.OtherColumns() && connection_limit() >= old.connection_limit() &&
           valid_until() >= old.valid_until();
  }
};

template <typename T>
void AppendAligned(Bytes& data, T value) {
  data.resize((data.size() + 2 * sizeof value - 1) / sizeof value * sizeof value);
  StoreNative(data, data.size() - sizeof value, value);
}

Result<std::map<ItemPointer, RoleRow>> ReadRoleRows(Connection& session) {
  std::map<ItemPointer, RoleRow> rows;
  for (const Row& row : TRY(session.Query(R"(
      SELECT pg_relation_filenode(tableoid), (ctid::text::point)[0], (ctid::text::point)[1], oid, rolconnlimit,
        ('x' || encode(timestamptz_send(rolvaliduntil), 'hex'))::bit(64)::bigint, rolpassword,
        rpad(encode(namesend(rolname), 'hex'), 128, '0') || encode(boolsend(rolsuper) ||
          boolsend(rolinherit) || boolsend(rolcreaterole) || boolsend(rolcreatedb) || boolsend(rolcanlogin) ||
          boolsend(rolreplication) || boolsend(rolbypassrls), 'hex') FROM pg_authid)"))) {
    const auto number = [&](size_t column) { return ParseInteger(row.at(column)).value_or(0); };
    RoleRow& role = rows[{static_cast<uint32_t>(number(0)), static_cast<uint32_t>(number(1)),
                          static_cast<uint16_t>(number(2))}];
    AppendAligned<uint32_t>(role.data, number(3));
    boost::algorithm::unhex(row.at(7), std::back_inserter(role.data));
    AppendAligned<uint32_t>(role.data, number(4));
    // The header of a varlena, on a little-endian machine.
    if (const std::string& password = row.at(6); !password.empty()) {
      if (password.size() < 127) {
        AppendAligned<uint8_t>(role.data, (password.size() + 1) << 1 | 1);
      } else {
        AppendAligned<uint32_t>(role.data, (password.size() + 4) << 2);
      }
      role.data.insert(role.data.end(), password.begin(), password.end());
    }
    if (!row.at(5).empty()) {
      AppendAligned(role.data, number(5));
      role.not_null |= kHasValidUntil;
    }
  }
  return rows;
}

// The tuple from its xl_heap_header on, or nothing if the page has no such item.
ByteView TupleOnPage(ByteView page, uint16_t offset) {
  const size_t at = kPageHeaderBytes + sizeof(uint32_t) * (offset - size_t{1});
  if (offset == 0 || at + sizeof(uint32_t) > page.size()) return {};
  const auto item = LoadNative<uint32_t>(page, at);
  const size_t start = item & 0x7FFF;
  const size_t length = item >> 17;
  if (length < kSizeOfHeapTupleHeader || start + length > page.size()) return {};
  return page.subspan(start, length).subspan(kSizeOfHeapTupleHeader - kSizeOfHeapHeader);
}

std::optional<RoleRow> Apply(const SharedRowUpdate& update, const std::map<ItemPointer, RoleRow>& rows) {
  const auto found = rows.find(update.from);
  if (found == rows.end()) return std::nullopt;
  const ByteView old = found->second.data;
  if (!update.to || update.prefix + update.suffix > old.size()) return std::nullopt;
  RoleRow row{.not_null = update.not_null};
  for (const ByteView part : {old.first(update.prefix), ByteView(update.middle), old.last(update.suffix)})
    ByteWriter(row.data).Raw(part);
  return row.complete() ? std::optional(row) : std::nullopt;
}

}  // namespace

// See log_heap_update() in heapam.c.
std::optional<SharedRowUpdate> ParseSharedRowUpdate(uint8_t info, ByteView record, int major_version) {
  const uint8_t kind = info & pg::kXlogHeapOpmask;
  DecodedRecord decoded;
  if ((kind != pg::kXlogHeapUpdate && kind != pg::kXlogHeapHotUpdate && kind != pg::kXlogHeapDelete) ||
      !decoded.Decode(record, pg::FormatOf(major_version).bkpimage))
    return std::nullopt;
  const BlockReference* const block = decoded.Find(0);
  if (block == nullptr || block->relation[0] != pg::kGlobalTablespaceOid) return std::nullopt;
  const BlockReference* const old_block = decoded.Find(1) != nullptr ? decoded.Find(1) : block;
  SharedRowUpdate update{.from = {block->relation[2], old_block->block}};
  const auto main = Leading<pg::XlHeapUpdate>(decoded.main_data());
  if (kind == pg::kXlogHeapDelete || !main) return update;

  update.from.offset = main->old_offnum;
  const Bytes page = block->data_bytes == 0 ? RestoreBlockImage(decoded, *block) : Bytes();
  ByteReader in(page.empty() ? decoded.DataOf(*block) : TupleOnPage(page, main->new_offnum));
  if (page.empty() && main->flags & pg::kXlhUpdatePrefixFromOld) update.prefix = ReadNative<uint16_t>(in);
  if (page.empty() && main->flags & pg::kXlhUpdateSuffixFromOld) update.suffix = ReadNative<uint16_t>(in);
  in.Raw(2);  // t_infomask2.
  const auto infomask = ReadNative<uint16_t>(in);
  ByteReader bitmap(in.Raw(std::max<size_t>(in.U8(), kSizeOfHeapTupleHeader) - kSizeOfHeapTupleHeader));
  update.not_null = infomask & kHeapHasNull ? ReadNative<uint16_t>(bitmap) : UINT16_MAX;
  update.middle.assign(in.rest().begin(), in.rest().end());
  if (in.ok()) update.to = {block->relation[2], block->block, main->new_offnum};
  return update;
}

Result<std::set<std::pair<Lsn, uint32_t>>> FindRenewals(Connection& session, const UpdatesByCommit& commits) {
  std::set<std::pair<Lsn, uint32_t>> renewals;
  if (commits.empty()) return renewals;
  std::map<ItemPointer, RoleRow> rows = TRY(ReadRoleRows(session));
  const uint32_t authid = rows.empty() ? 0 : rows.begin()->first.relfilenumber;
  std::map<uint32_t, RoleRow> replayed;
  for (const auto& [place, row] : rows) replayed[row.oid()] = row;

  // A commit's list can have updates that were rolled back, so each of a role's new rows must be a renewal.
  for (const auto& [end, updates] : commits) {
    std::map<uint32_t, bool> renewed;
    bool all_known = true;
    for (const SharedRowUpdate& update : updates) {
      if (update.from.relfilenumber != authid) continue;
      const std::optional<RoleRow> row = Apply(update, rows);
      if (update.to) rows.erase(*update.to);
      all_known &= row.has_value();
      if (!row) continue;
      const auto old = replayed.find(row->oid());
      const bool renews = old != replayed.end() && row->Renews(old->second);
      renewed.try_emplace(row->oid(), true).first->second &= renews;
      // An update that undoes a loss may be rolled back, while the loss is in an earlier commit's list.
      if (renews) rows[*update.to] = *row;
    }
    for (const auto& [role, is_renewed] : renewed) {
      if (all_known && is_renewed) renewals.emplace(end, HashOid(role));
    }
  }
  return renewals;
}

}  // namespace pgdiode
