#include "site/site_settings.h"

#include "hub/node/hub_settings.h"
#include "ops/node/node_settings.h"

namespace pgdiode {

using setting::Required, setting::Text, setting::Unset, setting::Words;

const SettingList& SiteSettingList() {
  static const SettingList settings = {
      {"key_dir", setting::File{}, "/etc/pgdiode/keys", "Where each machine has its key files"},
      {"data_dir", setting::File{}, "/var/lib/pgdiode",
       "Where each machine has its nodes' directories, such as `north.receiver` and `north.mirror`"},
  };
  return settings;
}

const SettingList& MachineSettingList() {
  static const SettingList settings = {
      {"address", Text{}, Required{},
       "The IP address or host name, with no port, at which the others reach it"},
      {"listen", Text{}, Unset{"`address`, or `\"0.0.0.0\"` if that is a name"},
       "The address, with no port, on which its services listen"},
      {"no_fibre", setting::Flag{}, Unset{"`false`"},
       "No fibre reaches it, so its receivers live off their peers"},
      {"follows", setting::Names{}, Unset{"all with receivers"},
       "The machines whose receivers its mirrors follow, as at [a second site](second-site.md)"},
      {"remote_shell", Words{}, Unset{"`ssh` to `address`"},
       R"(How `pgdiode site apply` runs a command there as root, such as `["ssh", "admin@corp-b", "sudo"]`)"},
  };
  return settings;
}

const SettingList& HistorianSettingList() {
  static const SettingList settings = {
      {"number", setting::Whole{1, 1000}, Required{},
       "Its own number, which gives its [ports](#ports). Never change it"},
      {"database", setting::Name{}, "historian", "The plant's database that [a hub](#a-hub) shows"},
      {"may_lack", setting::Names{}, Unset{},
       "[Tables and columns](hub.md#when-plants-have-different-tables) that a hub does not expect it to "
       "have"},
      {"retired", setting::Flag{}, Unset{"`false`"},
       "Nothing runs for it, and no other historian gets its ports"},
  };
  return settings;
}

const SettingList& PlacementSettingList() {
  static const SettingList settings = {
      {"machines", setting::Names{}, Unset{}, "The machines that run one each"}};
  return settings;
}

const ServiceKinds& Kinds() {
  static const SettingList balancer = {
      {"ordinary_listen", setting::Address{}, Unset{"[by number](#ports)"},
       "[The ordinary port](readers.md#haproxy)"},
      {"strict_listen", setting::Address{}, Unset{"by number"}, "The strict port"},
      {"audit_listen", setting::Address{}, Unset{"by number"}, "The audit port, if there is an audit mirror"},
      {"spread", setting::Choice{{"clients", "sessions"}}, "clients",
       "With `\"clients\"`, all sessions from one address go to one mirror, which `pg_dump -j` and an "
       "encrypted Ctrl-C need. Choose `\"sessions\"` if most come from one pooler, and one mirror cannot "
       "carry them"},
      {"program", setting::File{}, "/usr/sbin/haproxy", "HAProxy 2.6 or later, with Lua"},
  };
  static const SettingList fleet = {
      {"listen", setting::Address{}, Unset{"port 6170"},
       "Where [the fleet page](monitoring.md) and Prometheus's `/targets` are served. They have no login"},
  };
  // Every port is below those that Linux gives to outgoing connections, which begin at 32768.
  static const ServiceKinds kinds = {
      {"receiver",
       CommonSettingList() + ReceiverSettingList(),
       {{"channel.listen", 29000}, {"status_listen", 30000}},
       "receiver"},
      {"mirror",
       CommonSettingList() + MirrorSettingList(),
       {{"postgres.listen", 23000}, {"channel.listen", 24000}, {"status_listen", 25000}},
       "mirror"},
      {"audit_mirror",
       CommonSettingList() + MirrorSettingList(),
       {{"postgres.listen", 26000}, {"channel.listen", 27000}, {"status_listen", 28000}},
       "mirror"},
      {"balancer", balancer, {{"ordinary_listen", 20000}, {"strict_listen", 21000}, {"audit_listen", 22000}}},
      {"hub", HubSettingList(), {{"postgres.listen", 5440}, {"status_listen", 6193}}, "hub"},
      {"fleet", fleet, {{"listen", 6170}}},
  };
  return kinds;
}

}  // namespace pgdiode
