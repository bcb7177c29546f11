// The fleet file lists each historian's nodes by their status_listen addresses. It holds no keys.
#pragma once

#include <map>

#include "base/text/toml_file.h"

namespace pgdiode {

struct Fleet {
  static constexpr size_t kMaxNodes = 4000;

  struct Member {
    std::string historian;  // Empty for a hub, or if any node will do.
    std::string role;       // Empty if any node will do.
    Endpoint address;
    std::string name;                // For a node that gives none, or does not answer. It may be empty.
    std::optional<Endpoint> listen;  // Likewise, for readers.
  };

  std::optional<Endpoint> listen;
  // A historian's are together: senders, then receivers, then mirrors. Hubs come after all historians.
  std::vector<Member> members;
  bool of_one_node = false;                                // It stands for a node's own file.
  std::map<std::string, std::vector<Endpoint>> balancers;  // Where each historian's readers should connect.
};

// Tells a fleet file from a node's configuration.
inline bool IsFleetFile(const TomlFile& file) { return !file.Has("key_file"); }
Result<Fleet> ReadFleet(TomlFile& file);

// "http://host:port/status", or just "host:port".
Result<Endpoint> ParseStatusUrl(std::string_view url);

}  // namespace pgdiode
