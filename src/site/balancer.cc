#include "site/balancer.h"

#include <boost/algorithm/string/replace.hpp>

namespace pgdiode {
namespace {

constexpr const char* kFrontend = R"(global
    # HAProxy would make stderr non-blocking, and the mirrors that share it would then lose records.
    log /dev/log local0
    log-tag balancer-{historian}
    maxconn 4000
    nbthread 1
{scripts}    set-var proc.started date
    # After a reload the old process checks nothing, so it must not keep the strict port's sessions.
    hard-stop-after 500ms

defaults
    mode tcp
    log global
    option tcplog
    option dontlognull
    option tcpka
    timeout client 24d
    timeout server 24d
    # A mirror that has died since its last check costs one try, and no error.
    timeout connect 500ms
    retries 3
    option redispatch 1
    {balance}
    timeout check 5s
    # A mirror that is full stays up, and refuses newcomers itself, with PostgreSQL's own error.
    # A large weight gives it many points on the hash ring, and so an even share of clients.
    default-server inter 250ms fall 1 rise 2 weight 100
    # A mirror whose name is unknown gets an address to which nothing can connect, and so is only down.
    default-server init-addr libc,255.255.255.255

frontend readers
{binds}    # HAProxy takes every server for healthy until it has checked it, so its first clients wait for that.
    # Later ones wait only for their first bytes, which tell a Ctrl-C from a new session.
    tcp-request inspect-delay 2s
    tcp-request session set-var(sess.began) date(0,ms)
    acl checked date,sub(proc.started) ge 3
    acl cancel req.payload(4,4) -m bin 04d2162e
    tcp-request content set-var(txn.cancel) req.payload(0,0) if cancel {{ req.len ge 16 }}
    tcp-request content use-service lua.cancel if {{ var(txn.cancel) -m found }}
    tcp-request content accept if checked {{ req.len ge 8 }}
    # A probe, such as the fleet page's, ends its stream at once. It gets a byte if no mirror would take it.
    acl empty req.len eq 0
    acl early date(0,ms),sub(sess.began) lt 1500
    tcp-request content set-log-level silent if WAIT_END empty early
    tcp-request content use-service lua.no_mirror if WAIT_END empty early {{ so_name,nbsrv eq 0 }}
    tcp-request content reject if WAIT_END empty early
    tcp-request content accept if WAIT_END
    use_backend %[so_name]
)";

constexpr const char* kLiveBackends = R"(
# A fresh mirror if there is one, and otherwise the freshest of those that answer.
backend ordinary
    option allbackups
{fresh}{late}
# A fresh mirror or nothing. Sessions end when their mirror stops being fresh.
# The PROXY line has the mirror keep the limit too, since a check can be late.
backend strict
{strict}
# Only checks.
backend fresh
    option httpchk GET /health/strict
    timeout check 700ms
{fresh_checks}
# Only checks, for the ordinary port. Each tells the mirror what the others have just answered, and the mirror
# passes unless one of them is ahead.
backend freshest
    option httpchk
    # A mirror whose process is frozen goes on answering queries, and falls behind.
    timeout check 1500ms
    http-check send meth GET uri-lf /health/freshest/%[date(0,ms)]_%[var(proc.marks)]
    http-check expect status 200,503
    http-check set-var(check.mark) res.body,word(1,' ')
    http-check set-var(proc.marks) date(0,ms),concat(.,check.mark,_),concat(,proc.marks),bytes(0,2000)
    http-check expect status 200
    default-server rise 1
{freshest_checks})";

constexpr const char* kAuditBackends = R"(
# An audit mirror, however far behind it is.
backend audit
{}
# Only checks.
backend ready
    option httpchk GET /health/ready
{})";

constexpr const char* kCancelScript =
#include "cancel_script.inc"
    ;

constexpr const char* kProbeScript = R"lua(-- For HAProxy. It tells a probe that the port leads to no mirror.
core.register_service("no_mirror", "tcp", function(applet)
    applet:send("-")
end)
)lua";

constexpr const char* kAddressScript =
    R"lua(-- For HAProxy. It follows the addresses that the site's service finds for the mirrors' names.
local path = os.getenv("PGDIODE_ADDRESSES")
core.register_task(function()
    local taken
    while true do
        local file = io.open(path)
        local text = file and file:read("a") or ""
        if file then
            file:close()
        end
        if text ~= taken then
            taken = text
            for backend, name, address in text:gmatch("(%S+) (%S+) (%S+)\n") do
                local server = core.backends[backend] and core.backends[backend].servers[name]
                if server then
                    server:set_addr(address)
                end
            end
        end
        core.msleep(500)
    end
end)
)lua";

std::string QuoteForHaproxy(const Path& path) {
  return "'" + boost::replace_all_copy(path.string(), "'", R"('\'')") + "'";
}

// Writes a `server` line for each mirror, and notes those that have a host name.
struct ServerLines {
  // Servers that take sessions while the same mirror passes the checks of the backend `tracked`.
  std::string Serving(const char* backend, const char* suffix, const char* tracked,
                      const std::string& options = "") const {
    return Lines(backend, suffix, "postgres.listen", fmt::format("track {}/{{}}{}", tracked, options));
  }
  std::string Checked(const char* backend) const { return Lines(backend, "", "status_listen", "check"); }

  std::string Lines(const char* backend, const char* suffix, const char* key,
                    const std::string& options) const {
    std::string lines;
    for (const SiteService* mirror : mirrors) {
      const std::string& machine = mirror->machine->name;
      const Endpoint reached = mirror->Reached(key);
      if (reached.HasName()) named[fmt::format("{} {}{}", backend, machine, suffix)] = reached;
      const bool only_ipv4 = reached.HasName() && mirror->values.Address(key).host == "0.0.0.0";
      lines += fmt::format("    server {}{} {}{} {}\n", machine, suffix, only_ipv4 ? "ipv4@" : "",
                           reached.Text(), fmt::format(fmt::runtime(options), machine));
    }
    return lines;
  }

  std::vector<const SiteService*> mirrors;
  Balancer::NamedServers& named;
};

std::string Backends(const SiteHistorian& historian, Balancer::NamedServers& named) {
  std::string text;
  if (const ServerLines live{historian.Of(Kinds().mirror), named}; !live.mirrors.empty()) {
    const std::string strict = " on-marked-down shutdown-sessions send-proxy";
    text += fmt::format(kLiveBackends, fmt::arg("fresh", live.Serving("ordinary", "", "fresh")),
                        fmt::arg("late", live.Serving("ordinary", ".late", "freshest", " backup")),
                        fmt::arg("strict", live.Serving("strict", "", "fresh", strict)),
                        fmt::arg("fresh_checks", live.Checked("fresh")),
                        fmt::arg("freshest_checks", live.Checked("freshest")));
  }
  if (const ServerLines audit{historian.Of(Kinds().audit_mirror), named}; !audit.mirrors.empty())
    text += fmt::format(kAuditBackends, audit.Serving("audit", "", "ready"), audit.Checked("ready"));
  return text;
}

}  // namespace

Balancer Balancer::Of(const SiteHistorian& historian, const SiteService& service, const Path& state_dir) {
  Balancer balancer{
      .scripts = {{"balancer/cancel.lua", kCancelScript}, {"balancer/probe.lua", kProbeScript}}};
  const std::string backends = Backends(historian, balancer.named_servers);
  std::string scripts;
  if (!balancer.named_servers.empty()) {
    // Addresses that were found for another configuration must not count for this one.
    balancer.address_file = state_dir / kAddressDirectory /
                            fmt::format("{}.{:x}", historian.name, std::hash<std::string>()(backends));
    balancer.scripts["balancer/addresses.lua"] = kAddressScript;
    scripts = fmt::format("    setenv PGDIODE_ADDRESSES {}\n", QuoteForHaproxy(balancer.address_file));
  }
  for (const auto& script : balancer.scripts)
    scripts += fmt::format("    lua-load {}\n", QuoteForHaproxy(state_dir / script.first));
  std::string binds;
  for (const std::string port : {"ordinary", "strict", "audit"}) {
    if (const auto address = service.values.OptionalAddress(port + "_listen"))
      binds += fmt::format("    bind {} name {}\n", address->Text(), port);
  }
  // With a consistent hash, a mirror that fails or returns moves no other mirror's clients.
  const bool by_client = service.values.Text("spread") == "clients";
  balancer.config = fmt::format(kFrontend, fmt::arg("scripts", scripts),
                                fmt::arg("balance", by_client ? "balance source\n    hash-type consistent"
                                                              : "balance leastconn"),
                                fmt::arg("historian", historian.name), fmt::arg("binds", binds)) +
                    backends;
  return balancer;
}

Result<> CheckBalancersReach(const SitePlan& plan, const SiteService& balancer) {
  for (const SiteService* mirror : plan.Services()) {
    if (mirror->historian != balancer.historian || mirror->kind->key_role != "mirror" ||
        mirror->machine == balancer.machine || Endpoint{mirror->machine->address}.IsLoopback())
      continue;
    for (const char* key : {"status_listen", "postgres.listen"}) {
      if (!mirror->Reached(key).IsLoopback()) continue;
      return Fail(fmt::format("{}: {} cannot reach {} at {}", mirror->Where(key), balancer.Title(),
                              mirror->Title(), mirror->Reached(key).Text()),
                  fmt::format("give {} an address that other machines can use, or leave it out", key));
    }
  }
  return {};
}

}  // namespace pgdiode
