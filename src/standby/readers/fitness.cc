#include "standby/readers/fitness.h"

#include <algorithm>

#include "primary/inventory/collations.h"

namespace pgdiode {
namespace {

Error WrongOrder(const Inventory::Collation& collation, const RootDirectory& root, const std::string& here) {
  return {fmt::format("the plant sorts {} locale \"{}\" by version {}, but {} has {}, so text indexes "
                      "could give wrong rows",
                      collation.provider, collation.locale, collation.version, root.Name(), here),
          kCureOfOtherOrder};
}

Result<std::optional<Error>> ObjectionToLibc(const Inventory::Collation& collation, const CLibrary& libc) {
  if (collation.provider != "libc") return std::nullopt;
  // musl has no version, and sorts "en_US" by bytes.
  if (collation.version.empty() && !SortsByBytes(collation.locale)) {
    return Error{fmt::format("the plant cannot tell how it sorts libc locale \"{}\", so text indexes could "
                             "give wrong rows here",
                             collation.locale),
                 "if its system has glibc, run SELECT pg_import_system_collations('pg_catalog') in the "
                 "sender's database. Otherwise, as on Alpine, its databases need the C locale"};
  }
  // First, since installing the locale would be no cure then.
  const std::string version = TRY(libc.Version());
  if (!collation.version.empty() && collation.version != version)
    return WrongOrder(collation, libc.root(), version);
  if (!TRY(libc.HasLocale(collation.locale))) {
    return Error{
        fmt::format("the plant uses locale \"{}\", which {} lacks", collation.locale, libc.root().Name()),
        "install it (on Debian: apt install locales-all), then restart the mirror"};
  }
  return std::nullopt;
}

// ICU has endless locale names, but few versions: one for the root order and one for all that adjust it.
// `versions` keeps this machine's from one call to the next.
Result<std::optional<Error>> ObjectionToIcu(const Inventory::Collation& collation, const RootDirectory& root,
                                            Connection& session, Rows& versions) {
  if (collation.provider != "icu" || collation.version.empty()) return std::nullopt;
  if (versions.empty()) {
    const Result<Rows> found = session.Query(
        "SELECT DISTINCT pg_collation_actual_version(oid) FROM pg_collation WHERE collprovider = 'i' ORDER "
        "BY 1");
    if (found || found.error().code != "0A000") versions = TRY(found);  // Else it was built without ICU.
  }
  if (std::ranges::count(versions, Row{collation.version}) > 0) return std::nullopt;
  return std::optional(WrongOrder(collation, root, versions.empty() ? "none" : versions.back()[0]));
}

}  // namespace

std::optional<Error> ObjectionOfSystem(const Inventory& inventory, int major_version, const CLibrary& libc) {
  if (inventory.version / 10000 != major_version) {
    return Error{fmt::format("the plant runs PostgreSQL {}, but this copy is of {}",
                             inventory.version / 10000, major_version),
                 "reseed this mirror from a new base copy"};
  }
  for (const Inventory::Collation& collation : inventory.collations) {
    if (inventory.collation_users.contains(collation.Key())) continue;
    const Result<std::optional<Error>> objection = ObjectionToLibc(collation, libc);
    if (!objection) return objection.error();
    if (*objection) return *objection;
  }
  return std::nullopt;
}

std::optional<Error> WarningOfOlderRelease(const Inventory& inventory, int version) {
  const int major = version / 10000;
  if (inventory.version <= version || inventory.version / 10000 != major) return std::nullopt;
  return Error{fmt::format("the plant runs PostgreSQL {0}.{1}, and this mirror the older {0}.{2}", major,
                           inventory.version % 10000, version % 10000),
               "update PostgreSQL here. Mirrors should be updated before the plant"};
}

Result<Objections> ObjectionsOfServer(const Inventory& inventory, const CLibrary& libc, Connection& session) {
  const std::string built = TRY(session.QueryValue("SELECT version()"));
  if (built.find(" on " + inventory.machine) == std::string::npos) {
    return Objections{
        Error{fmt::format("the plant's server is for {}, but this one is {}", inventory.machine, built),
              "run the mirror on the same kind of processor as the plant"}};
  }
  Objections objections;
  Rows icu;
  for (const Inventory::Collation& collation : inventory.collations) {
    std::optional<Error> objection = TRY(ObjectionToLibc(collation, libc));
    if (!objection) objection = TRY(ObjectionToIcu(collation, libc.root(), session, icu));
    if (!objection) continue;
    const auto users = inventory.collation_users.find(collation.Key());
    if (users == inventory.collation_users.end()) return Objections{objection};
    for (const int64_t oid : users->second) objections.to_databases.emplace(oid, *objection);
  }
  return objections;
}

Result<std::set<std::string>> UnlikeProviders(const Inventory& inventory, const CLibrary& libc,
                                              Connection& session) {
  std::set<std::string> providers;
  Rows icu;
  for (const Inventory::Collation& collator : inventory.collators) {
    if (collator.version.empty()) continue;
    if (collator.provider == "libc" ? collator.version != TRY(libc.Version())
                                    : TRY(ObjectionToIcu(collator, libc.root(), session, icu)).has_value())
      providers.insert(collator.provider);
  }
  return providers;
}

}  // namespace pgdiode
