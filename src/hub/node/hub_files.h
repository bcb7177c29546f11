#pragma once

#include "hub/node/hub_config.h"

namespace pgdiode {

// The files that a configuration puts in the data directory of the hub's server. The sandbox hides the
// operator's own files, so these include copies of the keys and certificates.
struct HubFiles {
  static constexpr const char* kRuntimeSettings = "runtime.conf";  // HubServer writes these two.
  static constexpr const char* kPlantSettings = "plants.conf";
  static constexpr const char* kIdentity = "identity.pem";
  static constexpr const char* kLdapSettings = "ldap.conf";
  static constexpr const char* kClientCa = "client_ca.pem";
  static constexpr const char* kClientCrl = "client_crl.pem";

  // Reads and checks every file that `config` names. Writes nothing.
  // Fails too if clients would refuse the certificate, and not `held_identity`, which the server has now.
  static Result<HubFiles> Render(const HubConfig& config, const std::string& held_identity = "");
  // Reads the keys and certificates again. One that is of no use keeps its old copy, and holds up no other.
  Result<> Reread(const HubConfig& config);
  // Has logins try the directory's servers in that order.
  void OrderLdapHosts(LdapConfig ldap, std::vector<std::string> hosts);
  // Whether there is a keytab, and it is empty or of another format.
  bool HasUselessKeytab() const;
  // Empty if `inert` lacks that file.
  std::string InertText(const std::string& name) const;
  // When each of those files was last written.
  using Times = std::vector<std::filesystem::file_time_type>;
  static Times SourceTimes(const HubConfig& config);

  // By name. Writing one of these changes nothing until the server reloads, or its catalogs name the file.
  std::map<std::string, std::string> inert;
  // The server reads these at each login.
  std::map<std::string, std::string> live;
  // By historian, the name of its key in `inert`. It changes only with the path of the key file.
  std::map<std::string, std::string> key_files;
};

}  // namespace pgdiode
