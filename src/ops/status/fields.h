// Every field of a node's status, declared once. /status serves only these, and /metrics, `pgdiode status
// --fields`, the man page and the table in docs/status.md are made from them.
#pragma once

#include "base/text/json.h"

namespace pgdiode {

struct StatusField {
  // kAge is a number whose metric is infinite when it is unknown, so that silence never looks like no lag.
  enum Type { kFlag, kNumber, kAge, kLsn, kTime, kText, kList, kObject };

  std::string_view path;
  Type type;
  std::string_view help;
  std::string_view metric = {};  // A counter's name ends in _total.
};

struct StatusSection {
  std::vector<std::string_view> roles;
  std::vector<StatusField> fields;
};

const std::vector<StatusSection>& StatusSections();
std::vector<const StatusField*> StatusFieldsOf(std::string_view role);
// Leaves out whatever is not declared for the status's role, or is neither null nor of its declared type.
Json DeclaredFields(const Json& status);
// Plain text that describes every field and its metric.
std::string StatusReference();

}  // namespace pgdiode
