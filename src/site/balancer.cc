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
    lua-load '{script}'
    set-var proc.started date
    # After a reload the old process checks nothing, so it must not keep the strict port's sessions.
    hard-stop-after 500ms

defaults
    mode tcp
    log global
    option tcplog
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

frontend readers
{binds}    # HAProxy takes every server for healthy until it has checked it, so its first clients wait for that.
    # Later ones wait only for their first bytes, which tell a Ctrl-C from a new session.
    tcp-request inspect-delay 2s
    acl checked date,sub(proc.started) ge 3
    acl cancel req.payload(4,4) -m bin 04d2162e
    tcp-request content set-var(txn.cancel) req.payload(0,0) if cancel {{ req.len ge 16 }}
    tcp-request content use-service lua.cancel if {{ var(txn.cancel) -m found }}
    tcp-request content accept if checked {{ req.len ge 8 }}
    tcp-request content accept if WAIT_END
    use_backend %[so_name]
)";

constexpr const char* kLiveBackends = R"(
# A fresh mirror if there is one, and otherwise the freshest of those that answer.
backend ordinary
    option allbackups
{fresh}{late}
# A fresh mirror or nothing. Sessions end when their mirror stops being fresh.
backend strict
    option httpchk GET /health/fresh
    # The limit of 5 s counts on this, and on the default server's inter and fall.
    timeout check 700ms
{strict}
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
{checked})";

constexpr const char* kAuditBackend = R"(
# An audit mirror, however far behind it is.
backend audit
    option httpchk GET /health/ready
{})";

constexpr const char* kChecked = "{name} {sql} check addr {status_host} port {status_port}";

// A `server` line for each mirror.
std::string Servers(const std::vector<const SiteService*>& mirrors, const std::string& form) {
  std::string lines;
  for (const SiteService* mirror : mirrors) {
    const Endpoint status = mirror->Reached("status_listen");
    const std::string text = status.Text();
    lines += fmt::format(fmt::runtime("    server " + form + "\n"), fmt::arg("name", mirror->machine->name),
                         fmt::arg("sql", mirror->Reached("postgres.listen").Text()),
                         fmt::arg("status_host", text.substr(0, text.rfind(':'))),
                         fmt::arg("status_port", status.port));
  }
  return lines;
}

}  // namespace

std::string BalancerConfig(const SiteHistorian& historian, const SiteService& balancer, const Path& script) {
  std::string binds;
  for (const std::string port : {"ordinary", "strict", "audit"}) {
    if (const auto address = balancer.values.OptionalAddress(port + "_listen"))
      binds += fmt::format("    bind {} name {}\n", address->Text(), port);
  }
  // With a consistent hash, a mirror that fails or returns moves no other mirror's clients.
  const bool by_client = balancer.values.Text("spread") == "clients";
  std::string text = fmt::format(
      kFrontend, fmt::arg("script", boost::replace_all_copy(script.string(), "'", R"('\'')")),
      fmt::arg("balance", by_client ? "balance source\n    hash-type consistent" : "balance leastconn"),
      fmt::arg("historian", historian.name), fmt::arg("binds", binds));
  if (const auto live = historian.Of(Kinds().mirror); !live.empty()) {
    text += fmt::format(
        kLiveBackends, fmt::arg("fresh", Servers(live, "{name} {sql} track strict/{name}")),
        fmt::arg("late", Servers(live, "{name}.late {sql} backup track freshest/{name}")),
        fmt::arg("strict", Servers(live, fmt::format("{} on-marked-down shutdown-sessions", kChecked))),
        fmt::arg("checked", Servers(live, kChecked)));
  }
  if (const auto audit = historian.Of(Kinds().audit_mirror); !audit.empty())
    text += fmt::format(kAuditBackend, Servers(audit, kChecked));
  return text;
}

std::string_view CancelScript() {
  return
#include "cancel_script.inc"
      ;
}

}  // namespace pgdiode
