#pragma once

#include "standby/access/past_instance.h"
#include "standby/standby.h"

namespace pgdiode {

// As Standby::Start(). With `past`, the result is a server of the past, whose `feed` must end at its moment.
Result<std::unique_ptr<Standby>> StartStandby(StandbyConfig config, std::optional<PastInstance> past,
                                              const Inventory& inventory, WalFeed& feed);

}  // namespace pgdiode
