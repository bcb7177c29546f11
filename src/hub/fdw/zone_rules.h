// Local time on a mirror, by the hub's rules.
//
// Servers have different releases of the time zone database, so one zone's name can mean different offsets.
// The hub therefore sends the zone's offsets from 1800 to 2099 as parameters.
#pragma once

#include "hub/fdw/sql_text.h"
#include "hub/fdw/types.h"

namespace pgdiode::hub {

// In place of a zone's name: the zone that the session has when the scan runs.
constexpr const char* kSessionZone = "";

// One zone's parameters in a statement. The methods that return SQL return null if their argument is null,
// and their SQL gives NULL outside those years and for UTC, where the zone's name must do.
class ZoneRules {
 public:
  static constexpr std::array<Oid, 4> kParameterTypes = {TEXTOID, INTERVALARRAYOID, TIMESTAMPTZARRAYOID,
                                                         TIMESTAMPARRAYOID};

  // `first_parameter` is counted from 0.
  explicit ZoneRules(int first_parameter) : first_(first_parameter) {}

  const char* NameSql() const { return psprintf("$%d", first_ + kName + 1); }
  const char* OffsetAtInstantSql(const char* timestamptz) const { return OffsetSql(timestamptz, kStarts); }
  const char* OffsetAtLocalTimeSql(const char* timestamp) const { return OffsetSql(timestamp, kLocalStarts); }

  void SetParameters(const char* zone_name, const Parameters& parameters) const;

 private:
  // The last two say when each offset begins, and when the last one ends.
  enum Parameter { kName, kOffsets, kStarts, kLocalStarts };

  const char* OffsetSql(const char* time, Parameter starts) const;

  int first_;
};

}  // namespace pgdiode::hub
