// Asks each program of a machine whether it runs with its files and keys.
#pragma once

#include "site/children.h"

namespace pgdiode {

struct Unconfirmed {
  enum Why {
    kCannotStart,
    kRefuses,  // It runs on with the files that it had.
    kOther,    // It is silent, or cannot take up its keys.
  };

  std::string program;
  Why why;
  Error error;
};

// Call it after Children::Want(programs). It tends the children while it waits. A mirror that will restart in
// its turn counts as confirmed. Fails if this process is told to stop meanwhile.
Result<std::vector<Unconfirmed>> ConfirmPrograms(const SitePrograms& programs, Children& children);

}  // namespace pgdiode
