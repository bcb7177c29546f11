// The keys of the site file, and the kinds of service that it places on machines.
#pragma once

#include "base/text/settings.h"

namespace pgdiode {

const SettingList& SiteSettingList();       // At the top of the file.
const SettingList& MachineSettingList();    // Under [machine.NAME].
const SettingList& HistorianSettingList();  // Under [historian.NAME].
const SettingList& PlacementSettingList();  // Under each kind's table, beside its own.

struct ServiceKind {
  std::string name;  // Of its tables in the site file.
  SettingList settings;
  // The keys on which it listens by TCP. Its port is this one plus its historian's number, if it has a
  // historian.
  std::vector<std::pair<std::string, int>> ports;
  std::string key_role;  // A node's key files are named HISTORIAN.ROLE.key. Empty if it is no node.
};

struct ServiceKinds {
  ServiceKind receiver, mirror, audit_mirror, balancer;  // One for each historian.
  ServiceKind hub, fleet;                                // One for all.

  std::vector<const ServiceKind*> All() const {
    return {&receiver, &mirror, &audit_mirror, &balancer, &hub, &fleet};
  }
};
const ServiceKinds& Kinds();

}  // namespace pgdiode
