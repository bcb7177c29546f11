#include "standby/readers/inventory_check.h"

#include "standby/readers/fitness.h"

namespace pgdiode {

Result<> InventoryCheck::Check(const std::shared_ptr<const Inventory>& inventory, Connection& session) {
  // The operator may install what is missing.
  const bool lacking = objection_ || adopter_.objection() || !unfit_.empty() ||
                       !preloaded_.unloadable.empty() || lacks_locale_;
  if (inventory == checked_ && (!lacking || Now() < next_check_)) return {};
  libc_version_ = TRY(libc_.Version());
  std::optional<Error> objection = ObjectionOfSystem(*inventory, major_version_, libc_);
  if (!objection) {
    Objections objections = TRY(ObjectionsOfServer(*inventory, libc_, session));
    objection = std::move(objections.to_all);
    unfit_ = std::move(objections.to_databases);
  }
  if (!objection) {
    TRY(CheckLibraries(*inventory, session));
    const std::set<std::string> locales = TRY(InstalledLocales(*inventory));
    TRY(adopter_.Adopt(*inventory, TRY(UnlikeProviders(*inventory, libc_, session)), locales, session));
  }
  objection_ = objection;
  inventories_ += std::exchange(checked_, inventory) != inventory;
  next_check_ = Now() + 5s;
  return {};
}

// The postmaster is not asked for one that is missing, since it would remember that.
Result<std::set<std::string>> InventoryCheck::InstalledLocales(const Inventory& inventory) {
  std::set<std::string> named;
  for (const Inventory::Collation& collation : inventory.collations) {
    if (collation.provider == "libc" && !collation.locale.empty()) named.insert(collation.locale);
  }
  for (const auto& [key, digest] : inventory.format_digests) named.insert(key.substr(key.find('=') + 1));
  std::set<std::string> installed;
  for (const std::string& name : named) {
    if (TRY(libc_.HasLocale(name))) installed.insert(name);
  }
  lacks_locale_ = installed != named;
  return installed;
}

void InventoryCheck::WatchCLibrary(const RootDirectory& servers_root) {
  std::error_code error;
  const auto time = last_write_time(servers_root.Locate(CLibrary::kGetconf), error);
  if (time == getconf_time_) return;
  const Result<std::string> installed = CLibrary(libc_.root()).Version();
  if (!installed) return;  // An update is under way.
  getconf_time_ = time;
  libc_replaced_ |= *installed != libc_.Version().value_or(*installed);
}

Result<> InventoryCheck::CheckLibraries(const Inventory& inventory, Connection& session) {
  const std::vector<std::string> wanted = inventory.LibrariesToPreload();
  std::set<std::string> awaited;
  for (const Inventory::Extension& extension : inventory.extensions) {
    if (!inventory.Preloads(extension.name)) dormant_.insert(extension.name);
  }
  std::erase_if(preloaded_.unloadable,
                [&](const std::string& library) { return std::ranges::count(wanted, library) == 0; });
  for (const std::string& library : wanted) {
    if (std::ranges::count(preloaded_.loaded, library) > 0) continue;
    const bool installed =
        !TRY(session.Query("SELECT FROM pg_available_extensions() WHERE name = $1", {library})).empty();
    if (installed && !absent_.contains(library) && preloaded_.unloadable.contains(library)) continue;
    if (installed) {
      awaited.insert(library);
    } else {
      absent_.insert(library);
      preloaded_.unloadable.insert(library);
    }
  }
  awaited_ = std::move(awaited);
  return {};
}

std::vector<RestartCause> InventoryCheck::RestartCauses() const {
  using enum RestartCause::Urgency;
  std::vector<RestartCause> causes;
  if (libc_replaced_) causes.push_back({kPrompt, "another version of the C library has been installed"});
  if (adopter_.stale_zone()) causes.push_back({kDegraded, "the rules of the plant's time zone have changed"});
  if (adopter_.stale_locales())
    causes.push_back({kAfterAudits, "one of the plant's locales has been installed"});
  if (!awaited_.empty()) causes.push_back({kAfterAudits, "the plant now preloads " + *awaited_.begin()});
  if (!adopter_.removed().empty())
    causes.push_back({kAfterAudits, "the plant has removed the setting " + *adopter_.removed().begin()});
  return causes;
}

bool InventoryCheck::holds_replay() const {
  return adopter_.stale_zone() || (!audit_ && (!awaited_.empty() || !adopter_.removed().empty()));
}

void InventoryCheck::Describe(LoginProbe::Orders& orders) const {
  orders.unloaded = preloaded_.unloadable;
  orders.awaited = awaited_;
  if (!audit_)
    std::erase_if(orders.awaited, [&](const std::string& name) { return dormant_.contains(name); });
  orders.unfit = unfit_;
  orders.libc_version = libc_version_;
  orders.plant = checked_;
  orders.changes += inventories_;
}

}  // namespace pgdiode
