#include "hub/node/directory.h"

#include <fmt/ranges.h>
#include <ldap.h>

#include "base/owned.h"
#include "base/text/quote.h"
#include "base/thread.h"
#include "hub/fdw/ldap_patience.h"
#include "hub/node/closed_accounts.h"

namespace pgdiode {
namespace {

constexpr timeval kPatience{kLdapPatienceSeconds, 0};
constexpr Duration kSearchLimit = 30s;  // For one filter, and for all the failures of one server.
constexpr int kPageEntries = 500;       // Active Directory gives at most 1,000 at a time.
constexpr size_t kMaxMembers = 50'000;
constexpr size_t kNamesAtOnce = 256;
constexpr const char* kOverLimit = "over a limit";  // An Error's code.

struct Matches {
  std::set<DirectoryEntry> open;
  bool any = false;  // Open or closed.
};

void Unbind(LDAP* handle) { ldap_unbind_ext_s(handle, nullptr, nullptr); }
using Session = Owned<LDAP, Unbind>;

Result<> Expect(int code, const std::string& doing) {
  if (code == LDAP_SUCCESS) return {};
  Error error{fmt::format("cannot {}: {}", doing, ldap_err2string(code)),
              "check the table [ldap], and that ldap.ca vouches for the server's name"};
  if (code == LDAP_SIZELIMIT_EXCEEDED || code == LDAP_ADMINLIMIT_EXCEEDED || code == LDAP_TIMELIMIT_EXCEEDED)
    error.code = kOverLimit;
  return Fail(error);
}

std::string NameFilter(const LdapConfig& config, std::string name) {
  berval plain{name.size(), name.data()};
  berval escaped{};
  CHECK(ldap_bv2escaped_filter_value(&plain, &escaped) == 0);
  const Owned<char, ber_memfree> text(escaped.bv_val);
  return fmt::format("({}={})", config.attribute, std::string_view(text.get(), escaped.bv_len));
}

Result<Session> Bind(const LdapConfig& config, const std::string& host) {
  const std::string url = fmt::format("{}://{}:{}", config.starttls ? "ldap" : "ldaps", host, config.port);
  const std::string doing = "log in to " + url;
  LDAP* handle = nullptr;
  TRY(Expect(ldap_initialize(&handle, url.c_str()), doing));
  Session session(handle);

  const int version = LDAP_VERSION3;
  const int demand = LDAP_OPT_X_TLS_DEMAND;
  const int as_client = 0;
  const std::vector<std::pair<int, const void*>> options = {
      {LDAP_OPT_PROTOCOL_VERSION, &version},  {LDAP_OPT_REFERRALS, LDAP_OPT_OFF},
      {LDAP_OPT_NETWORK_TIMEOUT, &kPatience}, {LDAP_OPT_TIMEOUT, &kPatience},
      {LDAP_OPT_X_TLS_REQUIRE_CERT, &demand}, {LDAP_OPT_X_TLS_CACERTFILE, config.ca.c_str()},
      {LDAP_OPT_X_TLS_NEWCTX, &as_client},    {LDAP_OPT_CONNECT_CB, LdapReadDeadline()}};
  for (const auto& [option, value] : options) TRY(Expect(ldap_set_option(handle, option, value), doing));
  if (config.starttls) TRY(Expect(ldap_start_tls_s(handle, nullptr, nullptr), doing));
  std::string password = config.bind_password;
  berval credentials{password.size(), password.data()};
  TRY(Expect(ldap_sasl_bind_s(handle, config.bind_dn.c_str(), LDAP_SASL_SIMPLE, &credentials, nullptr,
                              nullptr, nullptr),
             doing));
  return session;
}

std::set<std::string> ValuesOf(LDAP* handle, LDAPMessage* entry, const char* attribute) {
  const Owned<berval*, ldap_value_free_len> values(ldap_get_values_len(handle, entry, attribute));
  std::set<std::string> texts;
  for (const berval* value : std::span(values.get(), ldap_count_values_len(values.get())))
    texts.emplace(value->bv_val, value->bv_len);
  return texts;
}

bool IsClosed(LDAP* handle, LDAPMessage* entry) {
  for (const ClosingAttribute& attribute : ClosingAttributes()) {
    for (const std::string& value : ValuesOf(handle, entry, attribute.name)) {
      if (attribute.closes(value, time(nullptr))) return true;
    }
  }
  return false;
}

// Adds one page to `matches`. Takes the cookie of the page before, and returns an empty one after the last.
Result<std::string> SearchPage(LDAP* handle, const LdapConfig& config, const std::string& filter,
                               std::string cookie, Matches& matches) {
  const std::string doing = "search the directory for " + Quoted(filter);
  berval place{cookie.size(), cookie.data()};
  std::array<LDAPControl*, 2> request{};
  TRY(Expect(ldap_create_page_control(handle, kPageEntries, &place, 0, request.data()), doing));
  const Owned<LDAPControl, ldap_control_free> owned_request(request[0]);

  std::vector<const char*> attributes{config.attribute.c_str()};
  for (const ClosingAttribute& attribute : ClosingAttributes()) attributes.push_back(attribute.name);
  attributes.push_back(nullptr);
  LDAPMessage* answer = nullptr;
  const int code = ldap_search_ext_s(handle, config.base.c_str(), LDAP_SCOPE_SUBTREE, filter.c_str(),
                                     const_cast<char**>(attributes.data()), 0, request.data(), nullptr,
                                     nullptr, LDAP_NO_LIMIT, &answer);
  const Owned<LDAPMessage, ldap_msgfree> owned_answer(answer);
  TRY(Expect(code, doing));
  for (LDAPMessage* entry = ldap_first_entry(handle, answer); entry != nullptr;
       entry = ldap_next_entry(handle, entry)) {
    matches.any = true;
    if (!IsClosed(handle, entry)) matches.open.insert(ValuesOf(handle, entry, config.attribute.c_str()));
  }

  LDAPControl** controls = nullptr;
  TRY(Expect(ldap_parse_result(handle, answer, nullptr, nullptr, nullptr, nullptr, &controls, 0), doing));
  const Owned<LDAPControl*, ldap_controls_free> owned_controls(controls);
  LDAPControl* paging = ldap_control_find(LDAP_CONTROL_PAGEDRESULTS, controls, nullptr);
  if (paging == nullptr) return std::string();
  ber_int_t estimate = 0;
  TRY(Expect(ldap_parse_pageresponse_control(handle, paging, &estimate, &place), doing));
  const Owned<char, ber_memfree> next(place.bv_val);
  return next ? std::string(next.get(), place.bv_len) : "";
}

Result<Matches> SearchFilter(LDAP* handle, const LdapConfig& config, const std::string& filter) {
  const Instant deadline = Now() + kSearchLimit;
  Matches matches;
  std::string cookie;
  do {
    if (Now() > deadline) return Fail("the search for " + Quoted(filter) + " takes too long");
    cookie = TRY(SearchPage(handle, config, filter, cookie, matches));
    if (matches.open.size() > kMaxMembers)
      return Fail(fmt::format("{} matches more than {} people", Quoted(filter), kMaxMembers));
  } while (!cookie.empty());
  return matches;
}

// Those whom `filter` matches, and one of `names` too.
Result<std::set<DirectoryEntry>> SearchAmong(const LdapConfig& config, const std::string& host,
                                             const std::string& filter, std::span<const std::string> names) {
  const Session session = TRY(Bind(config, host));
  const Instant deadline = Now() + kSearchLimit;
  const std::string enclosed = filter.starts_with('(') ? filter : "(" + filter + ")";
  std::set<DirectoryEntry> entries;
  for (size_t count = kNamesAtOnce; !names.empty();) {
    if (Now() > deadline) return Fail("the search takes too long");
    count = std::min(count, names.size());
    Result<Matches> found = SearchFilter(
        session.get(), config, fmt::format("(&(|{}){})", fmt::join(names.first(count), ""), enclosed));
    if (found) {
      entries.merge(found->open);
      names = names.subspan(count);
    } else if (found.error().code == kOverLimit && count > 1) {
      count /= 2;
    } else {
      return Fail(found.error());
    }
  }
  return entries;
}

std::vector<std::string> NameFilters(const LdapConfig& config,
                                     std::initializer_list<const DirectoryMembers*> answers) {
  std::set<std::string> filters;
  for (const DirectoryMembers* members : answers) {
    for (const auto& [filter, entries] : *members) {
      for (const DirectoryEntry& entry : entries) {
        for (const std::string& name : entry) filters.insert(NameFilter(config, name));
      }
    }
  }
  return {filters.begin(), filters.end()};
}

DirectoryAnswer Search(const People& people, const DirectoryFilters& filters,
                       const std::optional<DirectoryMembers>& known, const std::stop_token& stop) {
  if (!people.ldap) return {};
  const LdapConfig& config = *people.ldap;
  std::map<std::string, std::string> outgrown;  // By filter, the host that says so.
  DirectoryFilters unmatched;
  DirectoryAnswer answer{.hosts = config.hosts};
  Error failures;
  for (const std::string& host : config.hosts) {
    Session session;
    std::optional<Error> failure;
    Duration wasted{};
    for (const std::string& filter : filters) {
      if (wasted > kSearchLimit || stop.stop_requested()) break;
      if (answer.members.contains(filter)) continue;
      const Instant began = Now();
      if (!session) {
        Result<Session> bound = Bind(config, host);
        if (!bound) {
          failure = bound.error();
          std::stable_partition(answer.hosts.begin(), answer.hosts.end(),
                                [&](const std::string& each) { return each != host; });
          break;
        }
        session = std::move(*bound);
      }
      if (auto matches = SearchFilter(session.get(), config, filter)) {
        answer.members[filter] = std::move(matches->open);
        if (!matches->any) unmatched.insert(filter);
        outgrown.erase(filter);
      } else {
        if (!failure) failure = matches.error();
        if (matches.error().code == kOverLimit) outgrown.emplace(filter, host);
        session.reset();  // It may be broken.
        wasted += Now() - began;
      }
    }
    if (failure)
      failures = {failures.message + (failures.message.empty() ? "" : "; ") + failure->message,
                  failure->hint};
  }
  if (answer.members.size() < filters.size())
    answer.outcome = stop.stop_requested() ? Fail("stopped") : Fail(failures);
  for (const auto& [filter, host] : outgrown) {
    if (!known || stop.stop_requested()) break;
    if (auto entries = SearchAmong(config, host, filter, NameFilters(config, {&*known, &answer.members})))
      answer.members[filter] = std::move(*entries);
  }
  for (const Person& person : people.listed) {
    const std::string filter = AccountFilter(people, person);
    if (person.login != LoginMethod::kLdap && unmatched.contains(filter))
      answer.members[filter].insert(DirectoryEntry{person.name});
  }
  return answer;
}

}  // namespace

DirectoryFilters GroupFilters(const People& people) {
  DirectoryFilters filters;
  for (const PeopleGroup& group : people.groups) filters.insert(group.ldap_filter);
  filters.erase("");
  return filters;
}

std::string AccountFilter(const People& people, const Person& person) {
  if (!people.ldap || person.login == LoginMethod::kPassword || person.login == LoginMethod::kNone) return "";
  return NameFilter(*people.ldap, person.name);
}

DirectoryFilters AllFilters(const People& people) {
  DirectoryFilters filters = GroupFilters(people);
  for (const Person& person : people.listed) filters.insert(AccountFilter(people, person));
  filters.erase("");
  return filters;
}

DirectoryAnswer SearchDirectory(const People& people, const DirectoryFilters& filters,
                                const std::stop_token& stop, const std::optional<DirectoryMembers>& known) {
  if (!people.ldap) return {};
  const LdapConfig& config = *people.ldap;
  if (filters.empty()) return {.hosts = config.hosts};
  // A stop does not wait for libldap.
  auto search = Detached([people, filters, known, stop] { return Search(people, filters, known, stop); });
  if (!search) return {.outcome = Fail(search.error()), .hosts = config.hosts};
  while (search->wait_for(50ms) != std::future_status::ready) {
    if (stop.stop_requested()) return {.outcome = Fail("stopped"), .hosts = config.hosts};
  }
  return search->get();
}

}  // namespace pgdiode
