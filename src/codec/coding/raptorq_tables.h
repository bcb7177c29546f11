// The constants of RFC 6330. Their licence is in raptorq_tables.cc.
#pragma once

#include <array>
#include <cstdint>

namespace pgdiode::raptorq {

struct TableRow {
  uint16_t k_prime, j, s, h, w;
};

extern const std::array<uint32_t, 31> kDegreeThresholds;              // Table 1: f[d].
extern const std::array<std::array<uint32_t, 256>, 4> kRandomTables;  // Section 5.5: V0 to V3.
extern const std::array<TableRow, 477> kParameterTable;               // Table 2, by ascending K'.

}  // namespace pgdiode::raptorq
