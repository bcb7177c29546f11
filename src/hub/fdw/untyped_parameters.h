// A parameter that the client gave no type takes one from its place, which may be another on a plant.
#pragma once

#include "hub/fdw/server.h"

extern "C" {
#include <parser/parse_node.h>
}

namespace pgdiode::hub {

// For a statement that `parser` has just analysed.
class UntypedParameters {
 public:
  UntypedParameters(const ParseState& parser, const Query& statement);

  bool MayInclude(const Param& parameter) const;

 private:
  const bool is_first_analysis_;
  uint64 hash_of_text_;
  const char* declared_ = nullptr;  // The rest of the Parse message, if that is at hand.
};

}  // namespace pgdiode::hub
