#include "primary/inventory/format_digests.h"

#include "primary/inventory/collations.h"

namespace pgdiode {
namespace {

constexpr size_t kMostFormats = 24;  // Each takes about 45 bytes of the inventory.

// By the setting that decides it. Senders and mirrors of different releases compare what these yield, so that
// must not change. The collation keeps the database's own out of the letters' case.
const std::map<std::string, const char*>& Samples() {
  static const std::map<std::string, const char*> samples = {
      {"lc_monetary", "concat(1234567.891::money, (-1234567.891)::money, to_char(1, 'L9'))"},
      {"lc_numeric", "to_char(-1234567.891, '9G999G999D999')"},
      {"lc_time",
       R"((SELECT string_agg(to_char(day, 'TMmonth TMmon TMday TMdy' COLLATE "C"), ' ' ORDER BY day)
                      FROM generate_series(timestamp '2001-01-01', '2001-12-31', '29 days') day
                      WHERE chosen IS NOT NULL))"}};
  return samples;
}

// Empty if the session cannot use that locale, as when it is not installed or needs another encoding.
Result<std::string> DigestOf(const std::string& key, Connection& sql) {
  const size_t equals = key.find('=');
  const auto sample = Samples().find(key.substr(0, equals));
  if (sample == Samples().end() || equals == std::string::npos) return "";
  // The other two settings have a part in some formats.
  Result<std::string> digest =
      sql.QueryValue(fmt::format(R"(SELECT left(encode(sha256(convert_to({}, 'UTF8')), 'hex'), 16) FROM (
          SELECT string_agg(set_config(name, CASE name WHEN $1 THEN $2 ELSE 'C' END, true), '') chosen
          FROM unnest(ARRAY['lc_monetary', 'lc_numeric', 'lc_time']) name) settings)",
                                 sample->second),
                     {sample->first, key.substr(equals + 1)});
  if (!digest && (digest.error().code.starts_with("22") || digest.error().code.starts_with("42"))) return "";
  return digest;
}

}  // namespace

Result<FormatDigests> TakeFormatDigests(Connection& plant, const SettingValues& settings) {
  std::vector<std::string> keys;
  for (const auto& [name, sample] : Samples()) {
    if (settings.contains(name)) keys.push_back(name + '=' + settings.at(name));
  }
  // Another setting's value may be in any encoding, so each is matched as bytes.
  for (const Row& row : TRY(plant.Query(R"(
           SELECT DISTINCT item FROM pg_db_role_setting, unnest(setconfig) stored,
               encode(textsend(stored), 'escape') item WHERE item ~ '^lc_(monetary|numeric|time)=' ORDER BY 1)")))
    keys.push_back(row.at(0));
  FormatDigests digests;
  for (const std::string& key : keys) {
    if (digests.size() == kMostFormats || SortsByBytes(key.substr(key.find('=') + 1))) continue;
    if (const std::string digest = TRY(DigestOf(key, plant)); !digest.empty()) digests[key] = digest;
  }
  return digests;
}

Result<std::vector<std::string>> FindUnlikeFormats(Connection& standby, const FormatDigests& plants) {
  std::vector<std::string> unlike;
  for (const auto& [key, there] : plants) {
    // A locale that cannot be used here fails readers too.
    if (const std::string here = TRY(DigestOf(key, standby)); !here.empty() && here != there)
      unlike.push_back(key);
  }
  return unlike;
}

}  // namespace pgdiode
