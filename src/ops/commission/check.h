// Tests all that a node can reach, whether or not it is running. Nothing is written, and nothing crosses the
// fibre.
#pragma once

#include <set>

#include "base/text/json.h"
#include "hub/node/hub_config.h"
#include "ops/commission/verdicts.h"
#include "ops/node/config.h"

namespace pgdiode {

struct Checkup {
  Checklist found;
  bool running = false;
  std::optional<SpaceNeed> space;  // To judge together with others on this machine.
  std::set<std::string> claims;    // The ports and the directory that no other node can have as well.
  Inventory inventory;             // Of a sender's primary, if that could be read.
};

Checkup CheckNode(const Path& config_file);

// Measures the plants of these senders for a second, and judges each fibre by all that it must carry.
Checklist CheckFibres(const std::vector<Path>& sender_files);

// Fails if these receivers of one machine cannot all hold the quotas that they have heard from their senders.
// One that is not running has heard none.
Result<> CheckReceiversRoom(const std::vector<ReceiverConfig>& receivers);

// The parts that depend on the role. Each adds to `checkup`.
void CheckSender(const SenderConfig& config, Checkup& checkup);
void CheckReceiver(const ReceiverConfig& config, Checkup& checkup);
void CheckMirror(const MirrorConfig& config, Checkup& checkup);
void CheckHub(const HubConfig& config, Checkup& checkup);

// Notes that the data directory may come to hold `bytes`.
void NeedSpace(const NodeConfig& config, uint64_t bytes, Checkup& checkup);
// Whether the node could listen there by TCP. If it is running, it has shown that already.
void CheckPort(const char* key, const std::optional<Endpoint>& address, Checkup& checkup);
// Whether the certificates that readers see are valid, now and in a month.
void CheckTls(const TlsFiles& tls, Checklist& found);
// What a running node says of itself. It is no object if the node does not answer.
Json AskStatus(const Endpoint& status_listen);

}  // namespace pgdiode
