#include "base/allocator.h"
#include "cli/commands.h"
#include "cli/config_files.h"
#include "receiver/node/receiver_node.h"

namespace pgdiode {

Action DeclareReceive(CLI::App& app) {
  return [paths = AddConfigsOption(app, "receiver's")]() -> Result<> {
    TuneAllocator(kNodeArenas);
    return RunReceivers(TRY(ConfigFiles(paths)));
  };
}

}  // namespace pgdiode
