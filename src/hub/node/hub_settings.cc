#include "hub/node/hub_settings.h"

#include "hub/fdw/followed_settings.h"

namespace pgdiode {

using setting::Addresses, setting::Choice, setting::Number, setting::Required, setting::Text, setting::Unset,
    setting::Whole;

const SettingList& HubSettingList() {
  static const SettingList settings = {
      {"name", setting::Name{}, "hub", "What its status and its log of readers call it. At most 63 bytes"},
      {"data_dir", setting::File{}, Required{},
       "It is made if missing, and must not be shared. Only a self-signed certificate, tables' names, "
       "groups' members and SQL files' digests last there"},
      {"key_dir", setting::File{}, Required{}, "The directory that has each historian's `NAME.hub.key`"},
      {"status_listen", setting::Address{}, Unset{}, "As for every node"},
      {"sql_dir", setting::File{}, Unset{},
       "A directory of files that end in `.sql`, with [shared views and local "
       "tables](hub.md#add-shared-views-and-local-tables)"},
      {"may_lack", setting::Names{}, Unset{},
       "[Tables and columns that any plant may lack](hub.md#when-plants-have-different-tables), such as "
       "`public.solar` or `sqlt_data_*`"},
      {"retired_historians", setting::Names{}, Unset{},
       "Names of former historians, which a query may still name. They give no rows"},
      {"postgres.listen", setting::Address{}, Required{}, "For readers"},
      {"postgres.bin_dir", setting::File{}, Unset{"the newest installed"},
       "PostgreSQL's programs, of version 15 to 19. The plants may have any other"},
      {"postgres.database", setting::Name{}, "historian", "The database that readers connect to"},
      {"postgres.locale", Text{}, Unset{"the plants'"},
       "It orders the text of local tables, and [text whose collation differs between "
       "plants](hub.md#text-and-settings)"},
      {"postgres.timezone", Text{}, Unset{"the plants'"}, "The time zone of a session that sets none"},
      {"postgres.max_connections", Whole{1, 10'000}, 500.0, "For readers"},
      {"postgres.shared_buffers_mb", Whole{16, 1e7}, 128.0, "They hold only catalogs and local tables"},
      {"postgres.reader_memory_mb", Whole{64, 1e7}, Unset{"as for a mirror"},
       "The most memory that each of the server's processes may take"},
      {"postgres.max_pull_mb", Whole{1, 1e6}, 1024.0,
       "The most that a session's query and cursors may hold of the mirrors' rows, mostly on disk"},
      {"postgres.settings", setting::Table{}, Unset{},
       "As for a mirror, and [those that the hub otherwise takes from the plants](hub.md#text-and-settings)"},
      {"log.readers", Choice{{"logins", "statements", "none"}}, "logins", "As for a mirror"},
      {"tls.certificate", setting::File{}, Unset{"self-signed"}, "What the hub shows to readers"},
      {"tls.key", setting::File{}, Unset{"required with that"}, "The certificate's private key"},
  };
  return settings;
}

const std::vector<std::string>& FollowedSettings() {
  static const std::vector<std::string> names(hub::kFollowedSettings.begin(), hub::kFollowedSettings.end());
  return names;
}

const SettingList& HubHistorianSettingList() {
  static const SettingList settings = {
      {"name", setting::Name{}, Required{}, "What the column `historian` holds"},
      {"mirrors", Addresses{}, Unset{"required"},
       "The `postgres.listen` of each live mirror. If the list is empty, queries that ask this historian "
       "fail"},
      {"audit_mirrors", Addresses{}, Unset{}, "The same of each audit mirror"},
      {"database", setting::Name{}, Unset{"`postgres.database`"}, "The plant's database"},
      {"may_lack", setting::Names{}, Unset{}, "Further tables and columns that this plant may lack"},
      {"key_file", setting::File{}, Unset{"`NAME.hub.key` in `key_dir`"},
       "For a historian that the hub calls by another name, as it must for a plant's second database"},
  };
  return settings;
}

const SettingList& HubFamilySettingList() {
  static const SettingList settings = {
      {"name", setting::Name{}, Required{},
       "What the hub calls [the family](hub.md#families-of-tables), as `NAME` in `public` or as "
       "`SCHEMA.NAME`"},
      {"tables", setting::Names{}, Required{}, "Patterns of its members, such as `public.sqlt_data_*`"},
  };
  return settings;
}

const SettingList& PersonSettingList() {
  static const SettingList settings = {
      {"name", setting::Name{}, Required{},
       "The user name: at most 63 bytes, and not beginning with `pg_` or `pgdiode`"},
      {"login", Choice{{"password", "ldap", "kerberos", "certificate", "none"}}, "password",
       "How the person logs in. The last shuts them out"},
      {"password", Text{}, Unset{"required for that login"}, "What `pgdiode password` prints"},
      {"groups", setting::Names{}, Unset{}, "The person's groups"},
      {"settings", setting::Table{}, Unset{},
       "[What the person's sessions begin with](people.md#give-them-settings). These precede their groups'"},
  };
  return settings;
}

const SettingList& GroupSettingList() {
  static const SettingList settings = {
      {"name", setting::Name{}, Required{}, "As for a person. No person may have the same"},
      {"ldap_filter", Text{}, Unset{},
       "Everybody in the directory whom this matches is a member, and may log in"},
      {"login", Choice{{"ldap", "kerberos", "certificate"}}, "ldap",
       "How those people log in. A person's first group decides"},
      {"settings", setting::Table{}, Unset{},
       "As for a person, for each member. Of a person's groups, the first that has a setting decides"},
  };
  return settings;
}

const SettingList& MappingSettingList() {
  static const SettingList settings = {
      {"role", setting::Name{}, Required{},
       "The plants' role that these people read as. The mirrors must list it in `hub.roles`"},
      {"for", setting::Names{}, Unset{"everybody"}, "People and groups"},
      {"historians", setting::Names{}, Unset{"all"}, "Where it applies"},
      {"direct", setting::Flag{}, Unset{"`false`"},
       "These people may also run any SQL as that role, in [a routed session](routes.md) or by "
       "[`pgdiode.each()`](hub.md#run-any-query-on-every-plant)"},
  };
  return settings;
}

const SettingList& LdapSettingList() {
  static const SettingList settings = {
      {"servers", Addresses{}, Required{}, "They are tried in order, and must have the same port"},
      {"tls", Choice{{"ldaps", "starttls"}}, "ldaps", "How the connection is encrypted"},
      {"ca", setting::File{}, Required{}, "The authorities that vouch for the servers"},
      {"base", Text{}, Required{}, "The DN under which people are found"},
      {"attribute", Text{}, "uid",
       "The attribute that holds a user name. Active Directory's is `sAMAccountName`"},
      {"bind_dn", Text{}, Unset{"anonymous"}, "Whom the hub searches as"},
      {"bind_password_file", setting::File{}, Unset{"required with that"},
       "A file with that account's password"},
      {"refresh_s", Number{1, 86'400}, 60.0, "How often the groups' members are read"},
  };
  return settings;
}

const SettingList& KerberosSettingList() {
  static const SettingList settings = {
      {"keytab", setting::File{}, Required{},
       "It has the key of `postgres/HOST`, where `HOST` is the name that readers connect to"},
      {"realm", Text{}, Required{}, "A person's principal is `NAME@REALM`"},
  };
  return settings;
}

const SettingList& ClientCertificateSettingList() {
  static const SettingList settings = {
      {"ca", setting::File{}, Required{},
       "The authorities that vouch for people. A certificate's common name is the person's name"},
      {"crl", setting::File{}, Unset{}, "Their revocation lists"},
  };
  return settings;
}

}  // namespace pgdiode
