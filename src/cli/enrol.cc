#include "cli/commands.h"
#include "cli/key_report.h"

namespace pgdiode {

Action DeclareEnrol(CLI::App& app) {
  const auto* enrolment =
      app.add_option("enrolment", "The file that was carried from the plant")->required()->type_name("FILE");
  const auto* out = app.add_option("--out", "The directory of this historian's key files, or for new ones")
                        ->required()
                        ->type_name("DIR");
  return [=]() -> Result<> {
    const KeyChange change = TRY(Enrol(Value(enrolment), Value(out)));
    PrintKeyChange(
        change, fmt::format("Check each fingerprint against the plant's. Then run `pgdiode site apply`, or "
                            "without a site file, copy these files to the nodes. "
                            "Enrol in this directory only, since all nodes must share its channel key.{}",
                            change.keys.plant.size() == 1
                                ? ""
                                : "\nOnce every node's status lists the new key, run `pgdiode keys "
                                  "activate` on the plant side."));
    return {};
  };
}

}  // namespace pgdiode
