// Local time on a mirror, by the hub's rules.
//
// Servers have different releases of the time zone database, so one zone's name can mean different offsets.
// The hub therefore never sends the name, and sends the zone's offsets as parameters.
#pragma once

#include "hub/fdw/sql_text.h"
#include "hub/fdw/types.h"

namespace pgdiode::hub {

// In place of a zone's name: the zone that the session has when the scan runs.
constexpr const char* kSessionZone = "";

// The years whose offsets are sent, at least. With summer time, the second takes up to 1 MB.
enum class ZoneYears { k1800To2099, kAllTo10000 };

// One zone's parameters in a statement. The methods that return SQL return null if their argument is null.
// Their SQL fails for a time whose offset was not sent. That of a disputed time never is.
class ZoneRules {
 public:
  static constexpr std::array<Oid, 3> kParameterTypes = {INTERVALARRAYOID, TIMESTAMPTZARRAYOID,
                                                         TIMESTAMPARRAYOID};

  // `first_parameter` is counted from 0.
  explicit ZoneRules(int first_parameter) : first_(first_parameter) {}

  const char* OffsetAtInstantSql(const char* timestamptz) const { return OffsetSql(timestamptz, kStarts); }
  const char* OffsetAtLocalTimeSql(const char* timestamp) const { return OffsetSql(timestamp, kLocalStarts); }
  // Whether a mirror's error is that failure.
  static bool LacksOffset(int sqlstate, const char* message);

  void SetParameters(const char* zone_name, ZoneYears years, const Parameters& parameters) const;

 private:
  // The last two say when each offset begins.
  enum Parameter { kOffsets, kStarts, kLocalStarts };

  const char* OffsetSql(const char* time, Parameter starts) const;

  int first_;
};

}  // namespace pgdiode::hub
