// The checks of a hub.
#include "hub/node/declarations.h"
#include "hub/node/hub_server.h"
#include "ops/commission/check.h"

namespace pgdiode {
namespace {

void CheckMirrorsAnswer(const HubConfig& config, Checklist& found) {
  AllowManyFiles();
  const MirrorContacts contacts = ContactMirrors(config.AllMirrors());
  const std::string cure = "start that mirror, and check its postgres.listen and any firewall";
  for (const auto& [name, contact] : contacts) {
    if (!contact.failure.empty())
      found.Add(Finding::kWarning, "mirror", {name + ": " + contact.failure, cure});
  }
  for (const HubHistorian& historian : config.historians) {
    const auto answering = std::ranges::count_if(historian.mirrors, [&](const Endpoint& mirror) {
      return contacts.at(mirror.Text()).failure.empty();
    });
    found.Add(answering > 0 ? Finding::kOk : Finding::kFailure, "historian",
              {fmt::format("{} of the {} live mirrors of \"{}\" answer", answering, historian.mirrors.size(),
                           historian.name),
               answering > 0 ? "" : "until one does, queries of all historians fail"});
  }
}

// Only the hub's server can log in to a mirror, or run the SQL files.
void CheckRunningHub(const HubConfig& config, Checkup& checkup) {
  const Json status = checkup.running && config.status_listen ? AskStatus(*config.status_listen) : Json();
  if (!At(status, "warnings").is_array()) {
    return checkup.found.Add(Finding::kUnknown, "state",
                             {"only a running hub can say whether the mirrors take its keys and roles, and "
                              "whether its SQL files run",
                              "set status_listen, start it, and check again"});
  }
  Json problems = At(status, "warnings");
  if (!TextAt(status, "trouble").empty()) problems.push_back(TextAt(status, "trouble"));
  if (problems.empty()) checkup.found.Ok("state", "every historian admits the running hub, and is live");
  for (const Json& problem : problems) {
    const std::string text = problem.is_string() ? problem.get<std::string>() : "";
    if (!text.starts_with("mirror "))
      checkup.found.Add(Finding::kWarning, "state", {text, "see docs/hub.md"});
  }
}

}  // namespace

void CheckHub(const HubConfig& config, Checkup& checkup) {
  Checklist& found = checkup.found;
  CheckPort("postgres.listen", config.listen, checkup);
  if (found.Expect(HubFiles::Render(config), "keys", "check that file"))
    found.Ok("keys", "every key and certificate is sound");
  CheckTls(config.tls, found);
  if (const Result<HubPrograms> programs = HubPrograms::Find(config.bin_dir);
      found.Expect(programs, "postgres"))
    found.Ok("postgres", fmt::format("{} has PostgreSQL {}", programs->bin_dir.string(), programs->major));
  CheckMirrorsAnswer(config, found);
  const DirectoryAnswer directory = SearchDirectory(config.people, GroupFilters(config.people));
  found.Expect(directory.outcome, "ldap", "check the table [ldap]");
  for (const auto& [filter, names] : directory.members) {
    found.Add(names.empty() ? Finding::kWarning : Finding::kOk, "ldap",
              {fmt::format("{} matches {} people", filter, names.size()),
               names.empty() ? "check it, with ldap.base and ldap.attribute" : ""});
  }
  CheckRunningHub(config, checkup);
}

}  // namespace pgdiode
