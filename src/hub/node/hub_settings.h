// The keys of a hub's configuration file.
#pragma once

#include "base/text/settings.h"

namespace pgdiode {

// All but those of the tables below.
const SettingList& HubSettingList();

// PostgreSQL's settings that can change what a query means, or how its answer is written. A hub has the
// plants', unless postgres.settings has others.
const std::vector<std::string>& FollowedSettings();

// [[historian]], [[family]], [[person]], [[group]] and [[mapping]].
const SettingList& HubHistorianSettingList();
const SettingList& HubFamilySettingList();
const SettingList& PersonSettingList();
const SettingList& GroupSettingList();
const SettingList& MappingSettingList();

// [ldap], [kerberos] and [client_certificates], each of which may be left out.
const SettingList& LdapSettingList();
const SettingList& KerberosSettingList();
const SettingList& ClientCertificateSettingList();

}  // namespace pgdiode
