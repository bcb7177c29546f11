#include <boost/algorithm/string/case_conv.hpp>

#include "base/text/quote.h"
#include "base/units.h"
#include "cli/for_plant.h"
#include "cli/progress.h"
#include "link/spool/export_file.h"
#include "ops/keys/key_file.h"
#include "past/plant/new_primary.h"

namespace pgdiode {
namespace {

std::string Digits(std::string fingerprint) {
  std::erase_if(fingerprint, [](unsigned char c) { return std::isalnum(c) == 0; });
  return boost::to_lower_copy(fingerprint);
}

// The key file may come from the corporate side. No message gives a fingerprint from it, lest that be copied.
Result<Verifier> TrustedKeys(const KeyFile& file, const std::vector<std::string>& fingerprints) {
  constexpr size_t kDigits = 32;
  if (fingerprints.empty()) {
    return Fail("--fingerprint is missing",
                "give the one that was recorded when the plant's key was made. Never take it from the media");
  }
  std::vector<Verifier::Key> trusted;
  for (const std::string& fingerprint : fingerprints) {
    if (Digits(fingerprint).size() != kDigits)
      return Fail(fmt::format("a fingerprint has {} digits, and {} has not", kDigits, Quoted(fingerprint)),
                  "put all four groups in quotes");
    const auto key = std::ranges::find(file.plant, Digits(fingerprint),
                                       [](const PlantKey& each) { return Digits(each.Fingerprint()); });
    if (key == file.plant.end()) {
      return Fail(fmt::format("the key file has no key with the fingerprint {}", Quoted(fingerprint)),
                  "check what you typed. If it is right, this is not the plant's key file");
    }
    trusted.push_back({key->key, key->revoked_at, key->abandoned_at});
  }
  return Verifier(file.historian, trusted);
}

Result<> RestoreForPlant(const Path& from, const Path& key_file, const std::vector<std::string>& fingerprints,
                         const NewPrimary& primary) {
  if (geteuid() == 0)
    return Fail("PostgreSQL cannot run as root", "run this as the user that the server will have");
  if (primary.slot.empty() ||
      primary.slot.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos)
    return Fail("a slot's name has only lower-case letters, digits and underscores");
  const KeyFile keys = TRY(KeyFile::Read(key_file));
  const Verifier verifier = TRY(TrustedKeys(keys, fingerprints)).OfThePast();
  ExportReader reader = TRY(ExportReader::Open(RealDisk(), from, keys.historian, keys.export_keys()));
  Progress progress("Checking and unpacking", reader.size());
  const SignedChain chain = TRY(BuildPrimary(primary, verifier, [&]() -> Result<std::optional<Frame>> {
    std::optional<Frame> frame = TRY(reader.Next());
    progress.Show(reader.offset());
    if (frame) return frame;
    progress.Erase();
    if (!reader.AtEnd())
      return Fail(fmt::format("{} is damaged or cut short at byte {}", from.string(), reader.offset()),
                  "copy or export it again");
    fmt::print(stderr, "Replaying the WAL. PostgreSQL logs its progress in {}.\n",
               (primary.pgdata / kRecoveryLog).string());
    return frame;
  }));
  fmt::print(
      "{} is a stopped primary, with every commit that had crossed by {}.\n"
      "Next, put back its postgresql.conf and pg_hba.conf, start it, and start the sender.\n",
      primary.pgdata.string(), chain.DescribeEnd());
  return {};
}

}  // namespace

Action DeclareRestoreForPlant(CLI::App& app, CLI::Option* for_plant) {
  auto* from = app.add_option("--from", "What `pgdiode export --for-plant` wrote")
                   ->type_name("EXPORT")
                   ->needs(for_plant);
  const auto* fingerprints =
      app.add_option("--fingerprint", "Of each key that signed it, from the plant's own records")
          ->type_name("DIGITS")
          ->take_all()
          ->needs(for_plant);
  const auto* slot = app.add_option("--slot", "The sender's primary.slot")
                         ->type_name("NAME")
                         ->default_str("pgdiode")
                         ->needs(for_plant);
  auto* keys = app.get_option("--keys");
  auto* out = app.get_option("--out");
  const auto* bin_dir = app.get_option("--bin-dir");
  for_plant->needs(from, keys, out);
  for (const char* other : {"--config", "--at", "--vault", "--root", "--work-dir"})
    for_plant->excludes(app.get_option(other));
  return [=] {
    return RestoreForPlant(Value(from), Value(keys), fingerprints->results(),
                           {Value(out), Value(bin_dir), Value(slot)});
  };
}

}  // namespace pgdiode
