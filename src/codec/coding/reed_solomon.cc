#include "codec/coding/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/result.h"
#include "codec/coding/arguments.h"
#include "codec/coding/gf256.h"

namespace pgdiode {
namespace {

// Symbols, and the label of each.
struct Symbols {
  void Add(size_t label, const uint8_t* bytes) {
    labels[count] = static_cast<uint8_t>(label);
    data[count++] = const_cast<uint8_t*>(bytes);  // ISA-L takes its inputs without const.
  }

  std::array<uint8_t, kMaxReedSolomonSymbols> labels;
  std::array<uint8_t*, kMaxReedSolomonSymbols> data;
  int count = 0;
};

// Sets each output i to the sum, over the inputs j, of j's bytes times coefficient(i, j).
template <typename Coefficient>
void Transform(Symbols inputs, Symbols outputs, size_t symbol_size, Coefficient coefficient) {
  constexpr int kRowsAtOnce = 6;            // ISA-L's widest loop. Their tables stay in the cache.
  constexpr int kTableBytes = 32;           // For each coefficient.
  constexpr size_t kMaxLength = 1U << 20U;  // ISA-L's lengths are ints.
  std::array<uint8_t, kRowsAtOnce * kMaxReedSolomonSymbols> matrix;
  alignas(64) std::array<uint8_t, matrix.size() * kTableBytes> tables;

  for (size_t left = symbol_size;;) {
    const size_t length = std::min(left, kMaxLength);
    for (int first = 0; first < outputs.count; first += kRowsAtOnce) {
      const int rows = std::min(kRowsAtOnce, outputs.count - first);
      for (int i = 0; i < rows; ++i) {
        for (int j = 0; j < inputs.count; ++j) matrix[i * inputs.count + j] = coefficient(first + i, j);
      }
      // The tables' format varies with ISA-L's version and the CPU. Only these two calls always agree on it.
      ec_init_tables(inputs.count, rows, matrix.data(), tables.data());
      ec_encode_data(static_cast<int>(length), inputs.count, rows, tables.data(), inputs.data.data(),
                     &outputs.data[first]);
    }
    if ((left -= length) == 0) return;
    for (Symbols* symbols : {&inputs, &outputs}) {
      for (int i = 0; i < symbols->count; ++i) symbols->data[i] += length;
    }
  }
}

// The logarithm of the product of (x + label) over `labels`, leaving out a zero factor.
int LogProduct(uint8_t x, ByteView labels) {
  int sum = 0;
  for (const uint8_t label : labels) sum += gf256::kLog[x ^ label];
  static_assert(gf256::kLog[0] % gf256::kOrder == 0);
  return sum % gf256::kOrder;
}

}  // namespace

void ReedSolomonEncode(ByteView block, size_t symbol_size, uint32_t first_id, MutableBytes out) {
  ReedSolomonEncode(EachSymbol(block, symbol_size), symbol_size, first_id, EachSymbol(out, symbol_size));
}

void ReedSolomonEncode(std::span<const uint8_t* const> block, size_t symbol_size, uint32_t first_id,
                       std::span<uint8_t* const> out) {
  CHECK(!block.empty() && first_id >= block.size() && first_id + out.size() <= kMaxReedSolomonSymbols);

  Symbols source;
  Symbols parity;
  for (size_t i = 0; i < block.size(); ++i) source.Add(i, block[i]);
  for (size_t i = 0; i < out.size(); ++i) parity.Add(first_id + i, out[i]);
  Transform(source, parity, symbol_size,
            [&](int i, int j) { return gf256::Inverse(parity.labels[i] ^ source.labels[j]); });
}

// A Cauchy matrix has an inverse in closed form, so none is computed. Let w(x) be the product of (x + l) over
// the lost labels, divided by the same over the parity labels used. Then lost symbol y is the sum, over the K
// held symbols z, of z's bytes times w(z) / (w(y) (y + z)).
bool ReedSolomonDecode(MutableBytes block, size_t symbol_size, std::span<const uint32_t> missing,
                       std::span<const RepairSymbol> repair) {
  const auto usable =
      UsableRepair({kMaxReedSolomonSymbols, kMaxReedSolomonSymbols - 1}, block, symbol_size, missing, repair);
  if (!usable) return false;
  if (missing.empty()) return true;

  Symbols held;
  Symbols lost;
  for (size_t i = 0; i < missing.size(); ++i) held.Add((*usable)[i].id, (*usable)[i].bytes.data());
  auto next_missing = missing.begin();
  for (size_t i = 0; i < block.size() / symbol_size; ++i) {
    const bool is_lost = next_missing != missing.end() && *next_missing == i;
    next_missing += is_lost;
    (is_lost ? lost : held).Add(i, &block[i * symbol_size]);
  }

  const ByteView lost_labels(lost.labels.data(), missing.size());
  const ByteView parity_labels(held.labels.data(), missing.size());
  const auto w = [&](uint8_t x) {
    return gf256::kExp[LogProduct(x, lost_labels) + gf256::kOrder - LogProduct(x, parity_labels)];
  };
  std::array<uint8_t, kMaxReedSolomonSymbols> w_held;
  std::array<uint8_t, kMaxReedSolomonSymbols> w_lost;
  std::transform(held.labels.begin(), held.labels.begin() + held.count, w_held.begin(), w);
  std::transform(lost_labels.begin(), lost_labels.end(), w_lost.begin(), w);

  Transform(held, lost, symbol_size, [&](int y, int z) {
    const uint8_t divisor = gf256::Multiply(w_lost[y], lost.labels[y] ^ held.labels[z]);
    return gf256::Multiply(w_held[z], gf256::Inverse(divisor));
  });
  return true;
}

}  // namespace pgdiode
