// The dense half of inactivation decoding: how to find the inactive columns. It too looks at the matrix
// alone.
//
// Call the inactive columns x, by their place in Peeling::inactive. Peeling with x taken as zero gives each
// other column a provisional value, and leaves each spare or HDPC row with a residue, which is linear in x.
// The spare rows are binary and so cheap to use. They fix most of x in terms of the rest, the "free" ones.
// The HDPC rows fix those, and are not needed at all if about H more symbols arrived than were lost.
#pragma once

#include <optional>
#include <vector>

#include "codec/coding/bit_matrix.h"
#include "codec/coding/gf256_vector.h"
#include "codec/coding/raptorq_peeling.h"

namespace pgdiode::raptorq {

struct DenseSystem {
  // Column c = its provisional value + the x that dependence[c] selects.
  BitMatrix dependence;

  // Independent spare rows. Let y[i] be the sum of those of their residues that mix[i] selects. Then y[i] is
  // the sum of the x that reduced[i] selects: x[leading[i]], and otherwise only free ones.
  std::vector<uint32_t> rows;
  std::vector<uint16_t> leading;
  BitMatrix mix;
  BitMatrix reduced;

  // Let z[r] be HDPC row r's residue + the sum of y[i] * hdpc[leading[i]][r].
  // Then x[free[f]] is the sum of z[r] * inverse[f][r]. The rest is empty if `free` is.
  std::vector<uint16_t> free;
  std::vector<HdpcTaps> taps;
  std::vector<gf256::Vector> hdpc;
  std::vector<gf256::Vector> inverse;
};

// Nothing if the rows do not determine x.
std::optional<DenseSystem> SolveDense(const Code& code, const SparseMatrix& matrix, const Peeling& peeling);

}  // namespace pgdiode::raptorq
