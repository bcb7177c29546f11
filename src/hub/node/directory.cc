#include "hub/node/directory.h"

#include <ldap.h>

#include "base/owned.h"
#include "base/text/quote.h"
#include "base/thread.h"

namespace pgdiode {
namespace {

constexpr timeval kPatience{5, 0};
constexpr Duration kSearchLimit = 30s;
constexpr int kPageEntries = 500;  // Active Directory gives at most 1,000 at a time.
constexpr size_t kMaxMembers = 50'000;

void Unbind(LDAP* handle) { ldap_unbind_ext_s(handle, nullptr, nullptr); }
using Session = Owned<LDAP, Unbind>;

Result<> Expect(int code, const std::string& doing) {
  if (code == LDAP_SUCCESS) return {};
  return Fail(fmt::format("cannot {}: {}", doing, ldap_err2string(code)),
              "check the table [ldap], and that ldap.ca vouches for the server's name");
}

Result<Session> Bind(const LdapConfig& config) {
  std::string urls;
  for (const std::string& host : config.hosts)
    urls += fmt::format("{}{}://{}:{}", urls.empty() ? "" : " ", config.starttls ? "ldap" : "ldaps", host,
                        config.port);
  const std::string doing = "log in to " + urls;
  LDAP* handle = nullptr;
  TRY(Expect(ldap_initialize(&handle, urls.c_str()), doing));
  Session session(handle);

  const int version = LDAP_VERSION3;
  const int demand = LDAP_OPT_X_TLS_DEMAND;
  const int as_client = 0;
  const std::vector<std::pair<int, const void*>> options = {
      {LDAP_OPT_PROTOCOL_VERSION, &version},  {LDAP_OPT_REFERRALS, LDAP_OPT_OFF},
      {LDAP_OPT_NETWORK_TIMEOUT, &kPatience}, {LDAP_OPT_TIMEOUT, &kPatience},
      {LDAP_OPT_X_TLS_REQUIRE_CERT, &demand}, {LDAP_OPT_X_TLS_CACERTFILE, config.ca.c_str()},
      {LDAP_OPT_X_TLS_NEWCTX, &as_client}};
  for (const auto& [option, value] : options) TRY(Expect(ldap_set_option(handle, option, value), doing));
  if (config.starttls) TRY(Expect(ldap_start_tls_s(handle, nullptr, nullptr), doing));
  std::string password = config.bind_password;
  berval credentials{password.size(), password.data()};
  TRY(Expect(ldap_sasl_bind_s(handle, config.bind_dn.c_str(), LDAP_SASL_SIMPLE, &credentials, nullptr,
                              nullptr, nullptr),
             doing));
  return session;
}

// Adds one page to `entries`. Takes the cookie of the page before, and returns an empty one after the last.
Result<std::string> SearchPage(LDAP* handle, const LdapConfig& config, const std::string& filter,
                               std::string cookie, std::set<DirectoryEntry>& entries) {
  const std::string doing = "search the directory for " + Quoted(filter);
  berval place{cookie.size(), cookie.data()};
  std::array<LDAPControl*, 2> request{};
  TRY(Expect(ldap_create_page_control(handle, kPageEntries, &place, 0, request.data()), doing));
  const Owned<LDAPControl, ldap_control_free> owned_request(request[0]);

  std::string attribute = config.attribute;
  std::array<char*, 2> attributes{attribute.data()};
  LDAPMessage* answer = nullptr;
  const int code =
      ldap_search_ext_s(handle, config.base.c_str(), LDAP_SCOPE_SUBTREE, filter.c_str(), attributes.data(), 0,
                        request.data(), nullptr, nullptr, LDAP_NO_LIMIT, &answer);
  const Owned<LDAPMessage, ldap_msgfree> owned_answer(answer);
  TRY(Expect(code, doing));
  for (LDAPMessage* entry = ldap_first_entry(handle, answer); entry != nullptr;
       entry = ldap_next_entry(handle, entry)) {
    const Owned<berval*, ldap_value_free_len> values(ldap_get_values_len(handle, entry, attribute.c_str()));
    DirectoryEntry names;
    for (const berval* value : std::span(values.get(), ldap_count_values_len(values.get())))
      names.emplace(value->bv_val, value->bv_len);
    if (!names.empty()) entries.insert(std::move(names));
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

// Fills in the entries for each filter of `members`.
Result<DirectoryMembers> Search(const LdapConfig& config, DirectoryMembers members) {
  const Session session = TRY(Bind(config));
  for (auto& [filter, entries] : members) {
    std::string cookie;
    do {
      cookie = TRY(SearchPage(session.get(), config, filter, cookie, entries));
      if (entries.size() > kMaxMembers)
        return Fail(fmt::format("{} matches more than {} people", Quoted(filter), kMaxMembers));
    } while (!cookie.empty());
  }
  return members;
}

}  // namespace

Result<DirectoryMembers> SearchDirectory(const People& people, const std::stop_token& stop) {
  DirectoryMembers members;
  for (const PeopleGroup& group : people.groups) {
    if (!group.ldap_filter.empty()) members.try_emplace(group.ldap_filter);
  }
  if (members.empty() || !people.ldap) return members;
  // libldap's time limits do not cover a TLS handshake.
  auto search = TRY(Detached([config = *people.ldap, members] { return Search(config, members); }));
  for (const Instant deadline = Now() + kSearchLimit; search.wait_for(50ms) != std::future_status::ready;) {
    if (Now() > deadline || stop.stop_requested()) return Fail("the directory does not answer");
  }
  return search.get();
}

}  // namespace pgdiode
