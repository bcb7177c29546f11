// The keys of the nodes' configuration files.
#pragma once

#include "base/text/settings.h"

namespace pgdiode {

const SettingList& CommonSettingList();
// A sender's [link], and its [link2].
const SettingList& FibreSettingList();
// These three leave out the two above.
const SettingList& SenderSettingList();
const SettingList& ReceiverSettingList();
const SettingList& MirrorSettingList();

}  // namespace pgdiode
