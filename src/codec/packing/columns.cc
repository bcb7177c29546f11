#include "codec/packing/columns.h"

#include <cmath>
#include <cstring>

#include "codec/packing/room.h"

namespace pgdiode::packing {
namespace {

// What is subtracted from each byte of a column.
enum Predictor : uint8_t {
  kConstant,  // The column repeats its first byte, and is not stored.
  kNothing,
  kAbove,          // The byte of the row before.
  kAboveAndCarry,  // That, plus 1 if the byte to the left wrapped upwards, or minus 1 if downwards.
};

constexpr size_t kSampleRows = 256;
constexpr size_t kCheapRowBits = 8 * 16;

// The compiler maps these to SSE2 or NEON.
constexpr size_t kTile = 16;
using Vector = uint8_t __attribute__((vector_size(kTile)));
using Tile = std::array<Vector, kTile>;

Vector Load(const uint8_t* from) {
  Vector vector;
  std::memcpy(&vector, from, kTile);
  return vector;
}
void Store(Vector vector, uint8_t* to) { std::memcpy(to, &vector, kTile); }

// Each round of shuffles rotates the eight bits of a byte's row and column numbers by one.
void TransposeTile(const uint8_t* in, size_t in_pitch, uint8_t* out, size_t out_pitch) {
  Tile tile;
#pragma GCC unroll 16
  for (size_t i = 0; i < kTile; ++i) tile[i] = Load(in + i * in_pitch);
#pragma GCC unroll 4
  for (int round = 0; round < 4; ++round) {
    Tile next;
#pragma GCC unroll 8
    for (size_t i = 0; i < kTile / 2; ++i) {
      const Vector a = tile[i];
      const Vector b = tile[i + kTile / 2];
      next[2 * i] = __builtin_shufflevector(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      next[2 * i + 1] =
          __builtin_shufflevector(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    }
    tile = next;
  }
#pragma GCC unroll 16
  for (size_t i = 0; i < kTile; ++i) Store(tile[i], out + i * out_pitch);
}

void Copy(const uint8_t* in, size_t in_step, size_t count, uint8_t* out, size_t out_step) {
#pragma GCC unroll 4
  for (size_t i = 0; i < count; ++i) out[i * out_step] = in[i * in_step];
}

// A pitch is the distance from one row to the next.
void Transpose(const uint8_t* in, size_t in_pitch, size_t rows, size_t columns, uint8_t* out,
               size_t out_pitch) {
  if (columns < kTile) {
    for (size_t c = 0; c < columns; ++c) Copy(in + c, in_pitch, rows, out + c * out_pitch, 1);
    return;
  }
  if (rows < kTile) {
    for (size_t r = 0; r < rows; ++r) Copy(in + r * in_pitch, 1, columns, out + r, out_pitch);
    return;
  }
  // The last tile each way overlaps the one before.
  for (size_t row = 0; row < rows; row += kTile) {
    for (size_t column = 0; column < columns; column += kTile) {
      const size_t r = std::min(row, rows - kTile);
      const size_t c = std::min(column, columns - kTile);
      TransposeTile(in + r * in_pitch + c, in_pitch, out + c * out_pitch + r, out_pitch);
    }
  }
}

// A table by columns. Above each column is a copy of its first byte, and below it is room to finish a vector.
// Left of the first column is one of zeros.
class Grid {
 public:
  Grid(size_t width, size_t rows)
      : pitch_(1 + rows + kTile), room_((width + 1) * pitch_), first_(room_.bytes().data() + pitch_ + 1) {
    std::ranges::fill(room_.bytes().first(pitch_), 0);
  }

  uint8_t* column(size_t index) const { return first_ + index * pitch_; }
  size_t pitch() const { return pitch_; }

 private:
  size_t pitch_;
  Room room_;
  uint8_t* first_;
};

// A byte is taken to have moved the shorter way round. This makes the high bytes of a little-endian number
// zero whether it rose or fell a little, with no need to know where numbers begin and end.
Vector Carry(const uint8_t* left) {
  const Vector now = Load(left);
  const Vector before = Load(left - 1);
  const Vector fell = now - before > 127;  // Comparisons yield -1 for true.
  const Vector smaller = now < before;
  return fell - smaller;
}

// Writes whole vectors.
void Subtract(Predictor predictor, const uint8_t* column, size_t pitch, size_t rows, uint8_t* out) {
  for (size_t i = 0; i < rows; i += kTile) {
    Vector value = Load(column + i);
    if (predictor != kNothing) value -= Load(column + i - 1);
    if (predictor == kAboveAndCarry) value -= Carry(column + i - pitch);
    Store(value, out + i);
  }
}

// Undoes Subtract() in place, for the predictors that use the byte above.
void Accumulate(Predictor predictor, uint8_t* column, size_t pitch, size_t rows) {
  constexpr Vector kZero{};
  Vector above = kZero + column[-1];
  for (size_t i = 0; i < rows; i += kTile) {
    Vector sum = Load(column + i);
    if (predictor == kAboveAndCarry) sum += Carry(column + i - pitch);
    sum +=
        __builtin_shufflevector(kZero, sum, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30);
    sum +=
        __builtin_shufflevector(kZero, sum, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29);
    sum +=
        __builtin_shufflevector(kZero, sum, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27);
    sum += __builtin_shufflevector(kZero, sum, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23);
    Store(sum + above, column + i);
    above += sum[kTile - 1];
  }
}

constexpr std::array kPredictors = {kAbove, kAboveAndCarry, kNothing};
using Samples = std::array<std::array<uint8_t, kSampleRows>, kPredictors.size()>;

// The entropy of the first `size` bytes of each, in sixteenths of a bit. Most bytes of a sample are the same,
// so each count waits for the one before. The samples are counted side by side to fill that time.
std::array<int, kPredictors.size()> Entropies(const Samples& samples, size_t size) {
  static const auto n_log_n = [] {
    std::array<uint16_t, kSampleRows + 1> table{};
    for (int n = 1; n < static_cast<int>(table.size()); ++n) table[n] = std::lround(16 * n * std::log2(n));
    return table;
  }();
  static const auto growth = [] {
    std::array<uint8_t, kSampleRows> table{};
    for (size_t n = 0; n < table.size(); ++n) table[n] = n_log_n[n + 1] - n_log_n[n];
    return table;
  }();
  static_assert(kSampleRows <= 256);  // A count is read before it grows, so a byte holds it.
  std::array<std::array<uint8_t, 256>, kPredictors.size()> counts{};
  std::array<int, kPredictors.size()> entropies{};
  entropies.fill(n_log_n[size]);
  for (size_t i = 0; i < size; ++i) {
#pragma GCC unroll 3
    for (size_t p = 0; p < kPredictors.size(); ++p) entropies[p] -= growth[counts[p][samples[p][i]]++];
  }
  return entropies;
}

struct Choice {
  Predictor predictor = kConstant;
  size_t bits = 0;  // A guess, for the whole column.
};

Choice Choose(const uint8_t* column, size_t pitch, size_t rows) {
  if (std::memcmp(column, column - 1, rows) == 0) return {};
  const size_t sampled = std::min(rows, kSampleRows);
  const size_t step = std::max(rows / (kSampleRows / kTile), kTile);
  Samples samples;
#pragma GCC unroll 3
  for (size_t p = 0; p < kPredictors.size(); ++p) {
    for (size_t i = 0; i * kTile < sampled; ++i)
      Subtract(kPredictors[p], column + i * step, pitch, kTile, &samples[p][i * kTile]);
  }
  const auto entropies = Entropies(samples, sampled);
  Choice best{.bits = SIZE_MAX};
  for (size_t p = 0; p < kPredictors.size(); ++p) {
    const size_t bits = entropies[p] * rows / sampled / 16;
    if (bits < best.bits) best = {kPredictors[p], bits};
  }
  return best;
}

}  // namespace

void WriteColumns(ByteView table, size_t width, Payload& out) {
  const size_t rows = table.size() / width;
  const Grid grid(width, rows);
  Transpose(table.data(), width, rows, width, grid.column(0), grid.pitch());
  ByteWriter(out.bytes).Raw(table.first(width));
  const size_t predictors = out.bytes.size();
  out.bytes.resize(predictors + width);
  size_t bits = 0;
  for (size_t c = 0; c < width; ++c) {
    uint8_t* column = grid.column(c);
    column[-1] = column[0];
    const Choice choice = Choose(column, grid.pitch(), rows);
    out.bytes[predictors + c] = choice.predictor;
    if (choice.predictor == kConstant) continue;
    if (choice.bits >= 8 * out.own_block_bytes) out.EndBlock();
    const size_t at = out.bytes.size();
    out.bytes.resize(at + rows + kTile);
    Subtract(choice.predictor, column, grid.pitch(), rows, &out.bytes[at]);
    out.bytes.resize(at + rows);
    if (choice.bits >= 8 * out.own_block_bytes) out.EndBlock();
    bits += choice.bits;
  }
  if (bits + 8 * width < rows * kCheapRowBits) out.cheap_bytes += table.size();
}

bool ReadColumns(ByteReader& in, size_t width, MutableBytes table) {
  const size_t rows = table.size() / width;
  const ByteView first_row = in.Raw(width);
  const ByteView predictors = in.Raw(width);
  if (!in.ok()) return false;
  const Grid grid(width, rows);
  for (size_t c = 0; c < width; ++c) {
    uint8_t* column = grid.column(c);
    column[-1] = first_row[c];
    const auto predictor = static_cast<Predictor>(predictors[c]);
    if (predictor == kConstant) {
      std::fill_n(column, rows, first_row[c]);
      continue;
    }
    const ByteView stored = in.Raw(rows);
    if (!in.ok() || predictor > kAboveAndCarry) return false;
    std::copy(stored.begin(), stored.end(), column);
    if (predictor != kNothing) Accumulate(predictor, column, grid.pitch(), rows);
  }
  Transpose(grid.column(0), grid.pitch(), width, rows, table.data(), width);
  return true;
}

}  // namespace pgdiode::packing
