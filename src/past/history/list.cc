#include "past/history/list.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "base/crypto/sha256.h"

namespace pgdiode::history {
namespace {

constexpr int kFormat = 1;
constexpr size_t kHashDigits = 64;
constexpr Micros kLastTime = Micros{1} << 53;
// A line is these around the hash and the entry. So the entry's own bytes are hashed, however it is parsed.
constexpr std::string_view kBeforeHash = R"({"hash":")";
constexpr std::string_view kBeforeEntry = R"(","entry":)";
constexpr std::array kRoles{"rows", "vanished", "added", "late", "left out", "replaced", "damaged"};
constexpr std::array kOlder{"null", "value", "unknown"};

std::string Chained(std::string_view head, std::string_view entry) {
  Sha256 hash;
  hash.Add(AsBytes(head));
  hash.Add(AsBytes(entry));
  return fmt::format("{:02x}", fmt::join(hash.value(), ""));
}

std::string LineOf(std::string_view hash, std::string_view entry) {
  return fmt::format("{}{}{}{}}}", kBeforeHash, hash, kBeforeEntry, entry);
}

void Require(bool sound) {
  if (!sound) throw std::invalid_argument("a value is out of its range");
}

Micros TimeAt(const Json& json, const char* key) {
  const auto time = json.at(key).get<Micros>();
  Require(time >= 0 && time < kLastTime);
  return time;
}

Json ToJson(const Moment& moment) {
  return {{"period", moment.period},
          {"lsn", moment.lsn},
          {"time_us", moment.time},
          {"run", fmt::format("{:x}", moment.run)},
          {"xid", moment.xid},
          {"last_commit_us", moment.last_commit},
          {"period_name", moment.period_name}};
}

Moment ReadMoment(const Json& json) {
  return {json.at("period"),
          json.at("lsn"),
          TimeAt(json, "time_us"),
          std::stoull(json.value("run", "0"), nullptr, 16),
          json.value("xid", uint64_t{0}),
          json.value("last_commit_us", Micros{0}),
          json.value("period_name", "")};
}

std::string HashAt(const Json& json) {
  std::string sha256 = json.at("sha256");
  Require(sha256.size() == kHashDigits && sha256.find_first_not_of("0123456789abcdef") == std::string::npos);
  return sha256;
}

Json RulesOf(const Series& series) {
  return {{"time", series.time},
          {"keys", series.keys},
          {"time_unit_us", series.time_unit},
          {"day_us", series.day}};
}

Slice ReadSlice(const Json& json, uint32_t last_table) {
  Slice slice{TimeAt(json, "from_us"),       TimeAt(json, "to_us"), json.at("closed"),
              ReadMoment(json.at("moment")), json.at("seen"),       json.at("dispute")};
  for (const Json& file : json.at("files")) {
    const auto* const role = std::ranges::find(kRoles, file.at("role").get<std::string>());
    Require(role != kRoles.end());
    slice.files.push_back({static_cast<RowFile::Role>(role - kRoles.begin()), HashAt(file), file.at("bytes"),
                           file.at("rows"), std::stoull(file.at("digest").get<std::string>(), nullptr, 16),
                           file.at("order"), file.value("generation", file.value("table_oid", last_table)),
                           file.value("rewrites", size_t{0})});
    slice.files.back().age = file.value("age_days", int64_t{0});
    slice.files.back().recurs = file.value("recurs", false);
    slice.files.back().unescaped = file.value("unescaped", false);
    Require(slice.files.back().age >= 0 && slice.files.back().age < kLastTime);
  }
  slice.dropped = json.value("dropped", false);
  return slice;
}

Json ToJson(const TableIdentity& table) {
  Json columns = Json::array();
  for (const auto& [attnum, name, type, typmod, older, value, version, definition] : table.columns)
    columns.push_back(
        {attnum, name, type, typmod, kOlder.at(static_cast<size_t>(older)), value, version, definition});
  return {{"oid", table.oid},          {"attnums", table.attnums}, {"names", table.names},
          {"columns", columns},        {"anchor", table.anchor},   {"generation", table.generation},
          {"seen", ToJson(table.seen)}};
}

TableIdentity ReadTable(const Json& json) {
  TableIdentity table{json.at("oid"), json.at("attnums"), json.at("names")};
  for (const Json& column : json.value("columns", Json::array())) {
    const auto* const older = std::ranges::find(kOlder, column.at(4).get<std::string>());
    Require(older != kOlder.end());
    table.columns.push_back({column.at(0), column.at(1), column.at(2), column.at(3),
                             static_cast<Older>(older - kOlder.begin()), column.at(5),
                             column.size() > 6 ? column.at(6).get<uint64_t>() : 0,
                             column.size() > 7 ? column.at(7).get<std::string>() : ""});
  }
  table.anchor = json.value("anchor", table.anchor);
  table.generation = json.value("generation", table.oid);
  if (json.contains("seen")) table.seen = ReadMoment(json["seen"]);
  return table;
}

}  // namespace

std::string NameOfTime(Micros time) {
  const std::tm utc = fmt::gmtime(static_cast<time_t>(time / 1'000'000));
  if (time % kDay == 0) return fmt::format("{:%F}", utc);
  return fmt::format("{:%FT%H%M%S}{}", utc,
                     time % 1'000'000 == 0 ? "" : fmt::format("-{:06}", time % 1'000'000));
}

uint64_t Slice::Rows(RowFile::Role role) const {
  uint64_t rows = 0;
  for (const RowFile& file : files) rows += file.role == role ? file.rows : 0;
  return rows;
}

uint64_t Slice::VisibleRows() const {
  return Rows(RowFile::Role::kRows) + Rows(RowFile::Role::kVanished) + Rows(RowFile::Role::kAdded);
}

std::string Slice::NameOf(const RowFile& file) const {
  constexpr size_t kDigitsInName = 12;
  // A closing takes its draft's name, so that no reader finds both or neither.
  const std::string more =
      file.role == RowFile::Role::kRows ? "" : "." + file.sha256.substr(0, kDigitsInName);
  return NameOfTime(from) + more + ".parquet";
}

Result<List> List::Parse(std::string_view text) {
  List list;
  constexpr size_t kEntryAt = kBeforeHash.size() + kHashDigits + kBeforeEntry.size();
  for (size_t number = 1, end = 0; (end = text.find('\n', list.size_)) != std::string_view::npos; ++number) {
    const std::string_view line = text.substr(list.size_, end - list.size_);
    const std::string_view entry =
        line.size() > kEntryAt ? line.substr(kEntryAt, line.size() - kEntryAt - 1) : "";
    const std::string hash = Chained(list.head_, entry);
    if (line != LineOf(hash, entry))
      return Fail(fmt::format("line {} is damaged, or has been changed", number));
    try {
      list.Apply(Json::parse(entry));
    } catch (const std::exception& error) {
      return Fail(fmt::format("line {} is not of this release's format: {}", number, error.what()));
    }
    list.hashes_.insert(list.head_ = hash);
    list.size_ = end + 1;
  }
  return list;
}

std::string List::Begin(const Series& series) {
  return Append({{"begin", {{"format", kFormat}, {"table", series.table}, {"rules", RulesOf(series)}}}});
}

std::string List::Put(const Slice& slice, const ShownFiles& shown) {
  Json files = Json::array();
  for (const RowFile& file : slice.files) {
    files.push_back({{"role", kRoles.at(static_cast<size_t>(file.role))},
                     {"sha256", file.sha256},
                     {"bytes", file.bytes},
                     {"rows", file.rows},
                     {"digest", fmt::format("{:016x}", file.digest)},
                     {"order", file.order},
                     {"generation", file.table},
                     {"rewrites", file.rewrites}});
    if (file.age > 0) files.back()["age_days"] = file.age;
    if (file.recurs) files.back()["recurs"] = true;
    if (file.unescaped) files.back()["unescaped"] = true;
    const ShownFile* const copy = shown.contains(file.sha256) ? &shown.at(file.sha256) : ShownFor(file);
    if (copy != nullptr && file.role <= RowFile::Role::kLate)
      files.back()["shown"] = {
          {"sha256", copy->sha256}, {"bytes", copy->bytes}, {"conversions", copy->conversions}};
  }
  return Append({{"slice",
                  {{"from_us", slice.from},
                   {"to_us", slice.to},
                   {"closed", slice.closed},
                   {"dropped", slice.dropped},
                   {"moment", ToJson(slice.moment)},
                   {"seen", slice.seen},
                   {"dispute", slice.dispute},
                   {"files", files}}}});
}

std::string List::Put(const Step& step) {
  return Append({{"step",
                  {{"moment", ToJson(step.moment)},
                   {"closed_until_us", step.closed_until},
                   {"drafted_until_us", step.drafted_until},
                   {"table", step.table ? ToJson(*step.table) : Json()}}}});
}

std::string List::Put(const Start& start) {
  return Append({{"start",
                  {{"lacks_until_us", start.lacks_until},
                   {"unvouched_until_us", start.unvouched_until},
                   {"settled", start.settled}}}});
}

bool RecurringRemovals::Include(int64_t day, int64_t age) const {
  std::optional<int64_t> reached;
  for (const auto& [own_age, last_day] : last_days) {
    if (own_age == age && last_day >= day - 1) return true;  // A plant may have several jobs.
    if (own_age <= age) reached = std::max(reached.value_or(0), last_day);
  }
  return reached && day >= *reached;
}

RecurringRemovals List::FindRecurringRemovals() const {
  constexpr int64_t kLatelyDays = 8;  // A weekly job has run again by then.
  const int64_t today = step_.value_or(Step()).moment.time / day_;
  RecurringRemovals found;
  for (const auto& [from, slice] : slices_) {
    for (const RowFile& file : slice.files) {
      if (!file.recurs || file.age == 0 || from / day_ + file.age < today - kLatelyDays) continue;
      found.last_days[file.age] = from / day_;
      if (file.role == RowFile::Role::kLeftOut) found.last_days.erase(file.age);
    }
  }
  return found;
}

std::string List::Put(const TableIdentity& table, const std::vector<Rewrite>& rewrites) {
  Json noted = Json::array();
  for (const Rewrite& rewrite : rewrites) {
    noted.push_back({{"column", rewrite.id},
                     {"seen_us", rewrite.seen},
                     {"type_before", rewrite.type_before},
                     {"type_after", rewrite.type_after}});
  }
  return Append({{"alter", {{"table", ToJson(table)}, {"rewrites", noted}}}});
}

std::string List::Decide(size_t rewrite, const std::string& expression) {
  return Append({{"decide", {{"rewrite", rewrite}, {"using", expression}}}});
}

uint32_t List::GenerationOf(uint32_t oid, const Moment& moment) const {
  if (oid == 0 || !table_) return oid;
  if (table_->oid == oid && moment.Continues(table_seen_)) return table_->generation;
  uint32_t unused = 1;
  while (unused == table_->generation || std::ranges::count(columns_, unused, &KnownColumn::table) > 0)
    ++unused;
  return unused;
}

const List::KnownColumn* List::ColumnOf(const Rewrite& rewrite) const {
  const auto found = std::ranges::find_if(columns_, [&](const KnownColumn& known) {
    return table_ && known.table == table_->generation && known.id == rewrite.id &&
           !known.column.name.empty();
  });
  return found == columns_.end() ? nullptr : &*found;
}

std::vector<size_t> List::UnsettledRewrites() const {
  size_t number = rewrites_.size();
  for (const auto& slice : slices_) {
    for (const RowFile& file : slice.second.files) {
      if (file.role <= RowFile::Role::kLate) number = std::min(number, file.rewrites);
    }
  }
  std::vector<size_t> unsettled;
  for (; number < rewrites_.size(); ++number) {
    if (!rewrites_[number].expression && ColumnOf(rewrites_[number])) unsettled.push_back(number);
  }
  return unsettled;
}

bool List::MayHave(const Slice& slice, const RowFile& file, const Rewrite& rewrite) const {
  const auto known = std::ranges::find(columns_, rewrite.id, &KnownColumn::id);
  return file.role != RowFile::Role::kRows || known == columns_.end() ||
         slice.moment.time > known->absent_until;
}

bool List::AwaitsDecision(const Slice& slice, const RowFile& file) const {
  return std::ranges::any_of(std::span(rewrites_).subspan(file.rewrites), [&](const Rewrite& rewrite) {
    return !rewrite.expression && ColumnOf(rewrite) != nullptr && MayHave(slice, file, rewrite);
  });
}

std::map<size_t, std::string> List::ConversionsOf(const Slice& slice, const RowFile& file) const {
  std::map<size_t, std::string> conversions;
  for (size_t number = file.rewrites; number < rewrites_.size(); ++number) {
    const std::string expression = rewrites_[number].expression.value_or("");
    if (!expression.empty() && MayHave(slice, file, rewrites_[number])) conversions[number] = expression;
  }
  return conversions;
}

const ShownFile* List::ShownFor(const RowFile& file) const {
  const auto found = shown_.find(file.sha256);
  return found == shown_.end() ? nullptr : &found->second;
}

std::map<std::string, std::string> List::Visible(const Slice& slice) const {
  if (slice.AwaitsOperator()) return {};
  std::map<std::string, std::string> names;
  for (const RowFile& file : slice.files) {
    if (!file.visible()) continue;
    const ShownFile shown = ShownFor(file) != nullptr ? *ShownFor(file) : ShownFile{file.sha256};
    if (AwaitsDecision(slice, file) || shown.conversions != ConversionsOf(slice, file)) return {};
    names[slice.NameOf(file)] = shown.sha256;
  }
  return names;
}

uint64_t List::bytes() const {
  uint64_t bytes = 0;
  for (const auto& slice : slices_) {
    for (const RowFile& file : slice.second.files) bytes += file.bytes;
  }
  for (const auto& [sha256, shown] : shown_) bytes += shown.sha256 == sha256 ? 0 : shown.bytes;
  return bytes;
}

std::string List::Expire(Micros until) { return Append({{"expire", {{"until_us", until}}}}); }

Result<> List::CheckFits(const Series& series) const {
  if (size_ == 0 || rules_ == RulesOf(series)) return {};
  return Fail(fmt::format("it was begun with {}", rules_.dump()),
              "set those again, since a renamed column is followed by itself. To begin anew, give the table "
              "another name under history.tables");
}

std::string List::Append(const Json& entry) {
  std::string text = Dump(entry);
  text.pop_back();
  Apply(Json::parse(text));
  hashes_.insert(head_ = Chained(head_, text));
  text = LineOf(head_, text) + "\n";
  size_ += text.size();
  return text;
}

void List::Apply(const Json& entry) {
  if (size_ == 0) {
    Require(entry.at("begin").at("format") == kFormat);
    rules_ = entry["begin"].at("rules");
    Require((day_ = TimeAt(rules_, "day_us")) > 0);
  } else if (entry.contains("slice")) {
    const Slice slice = ReadSlice(entry["slice"], table_ ? table_->generation : 0);
    for (const RowFile& file : slice.files) Require(file.rewrites <= rewrites_.size());
    Drop(slices_[slice.from]);
    for (const RowFile& file : slice.files) {
      if (file.visible()) dropped_.names.erase(slice.NameOf(file));
      dropped_.files.erase(file.sha256);
    }
    for (const Json& file : entry["slice"]["files"]) {
      if (!file.contains("shown")) continue;
      const Json& copy = file["shown"];
      shown_[HashAt(file)] = {HashAt(copy), copy.at("bytes"), copy.at("conversions")};
      dropped_.files.erase(HashAt(copy));
    }
    slices_[slice.from] = slice;
    if (!step_ && (!first_packing_ || first_packing_->first.time == slice.moment.time))
      first_packing_ = {slice.moment, slice.to};
  } else if (entry.contains("start")) {
    const Json& start = entry["start"];
    start_ = {TimeAt(start, "lacks_until_us"), TimeAt(start, "unvouched_until_us"), start.at("settled")};
  } else if (entry.contains("step")) {
    const Json& step = entry["step"];
    const std::optional<Step> before = step_;
    step_ = {ReadMoment(step.at("moment")), TimeAt(step, "closed_until_us"),
             TimeAt(step, "drafted_until_us")};
    if (!first_step_) first_step_ = step_;
    if (const Json& table = step.at("table"); !table.is_null())
      Follow(step_->table.emplace(ReadTable(table)));
    if (before && before->table && before->moment.period != step_->moment.period)
      NoteRenamesSince(*before->table);
  } else if (entry.contains("alter")) {
    Follow(ReadTable(entry["alter"].at("table")));
    for (const Json& each : entry["alter"].at("rewrites"))
      rewrites_.push_back(
          {each.at("column"), TimeAt(each, "seen_us"), each.at("type_before"), each.at("type_after")});
  } else if (entry.contains("decide")) {
    rewrites_.at(entry["decide"].at("rewrite")).expression = entry["decide"].at("using");
  } else {
    expired_until_ = TimeAt(entry.at("expire"), "until_us");
    while (!slices_.empty() && slices_.begin()->second.to <= expired_until_) {
      expired_rows_[slices_.begin()->first] = slices_.begin()->second.VisibleRows();
      Drop(slices_.extract(slices_.begin()).mapped());
    }
  }
}

void List::Follow(const TableIdentity& table) {
  std::map<std::string, KnownColumn> before;  // Those of the table in whose place this one was made.
  for (KnownColumn& known : columns_) {
    if (known.table == table.generation) known.column.name.clear();
    if (table_ && known.table == table_->generation && !known.column.name.empty())
      before[known.column.name] = known;
  }
  // A column that is new there may be one of those under another name. Only 0.6.0 listed no rewrite for it.
  const bool lost = std::ranges::any_of(before, [&](const auto& each) {
    return std::ranges::count(table.columns, each.first, &TableColumn::name) == 0;
  });
  for (const TableColumn& column : table.columns) {
    const auto is_it = [&](const KnownColumn& known) {
      return known.table == table.generation && known.column.attnum == column.attnum;
    };
    if (const auto known = std::ranges::find_if(columns_, is_it); known != columns_.end()) {
      known->column.name = column.name;
      known->column.version = column.version;
      known->column.definition = column.definition;
      continue;
    }
    KnownColumn fresh{0, static_cast<uint32_t>(columns_.size()), column, table_ ? table_seen_.time : -1};
    if (table_ && table_->oid == 0 && table_->columns.empty()) fresh.absent_until = -1;  // 0.6.0 listed none.
    if (lost && table.seen.lsn == 0) fresh.column.older = Older::kUnknown;
    KnownColumn& added = columns_.emplace_back(before.try_emplace(column.name, fresh).first->second);
    added.table = table.generation;
    added.column.attnum = column.attnum;
    added.column.version = column.version;
    added.column.definition = column.definition;
  }
  table_ = table;
  table_seen_ = table.seen.lsn == 0 && step_ ? step_->moment : table.seen;
}

// Only in the lines of 0.6.0 does a generation outlast a break.
void List::NoteRenamesSince(const TableIdentity& earlier) {
  for (const KnownColumn& known : columns_) {
    const auto then = std::ranges::find(earlier.columns, known.column.attnum, &TableColumn::attnum);
    if (known.table == earlier.generation && then != earlier.columns.end() && then->name != known.column.name)
      renamed_at_a_break_.insert(known.id);
  }
}

void List::Drop(const Slice& slice) {
  for (const RowFile& file : slice.files) {
    if (file.visible()) dropped_.names.insert(slice.NameOf(file));
    dropped_.files.insert(file.sha256);
    if (const auto copy = shown_.extract(file.sha256)) dropped_.files.insert(copy.mapped().sha256);
  }
}

}  // namespace pgdiode::history
