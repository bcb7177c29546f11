// Adaptive range coding. It sends no tables, so it has almost no fixed cost for a small frame.
//
// An Encoder and a Decoder have the same calls, each of which takes a value and returns one. The Encoder
// writes the value and returns it. The Decoder ignores it, and returns what it read. So a model is written
// once, as a template, and its two directions cannot disagree.
#pragma once

#include <bit>
#include <cstring>

#include "codec/packing/flat_wal.h"

namespace pgdiode::packing {

constexpr int kOddsBits = 15;
constexpr uint32_t kCertain = 1 << kOddsBits;

// Odds learn fast at first, and then steadily: each outcome moves them 1/2^Next() of the way.
class Pace {
 public:
  explicit constexpr Pace(uint8_t seen) : seen_(seen) {}
  int Next() {
    if (seen_ == kSteady) return std::bit_width(kSteady);
    return std::bit_width(seen_++);
  }

 private:
  static constexpr uint8_t kSteady = 100;
  uint8_t seen_;
};

// The odds of yes or no.
class Flag {
 public:
  uint32_t no() const { return no_; }  // Above 0 and below kCertain.
  void Learn(bool yes) { no_ += ((yes ? 1 : int{kCertain} - 1) - no_) >> pace_.Next(); }

 private:
  uint16_t no_ = kCertain / 2;
  Pace pace_{2};
};

// The odds of 16 symbols. No symbol's share ever falls to zero.
class Choice {
 public:
  static constexpr uint32_t kSymbols = 16;

  constexpr Choice() : Choice({1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, 2) {}
  // Begins as if it had seen `seen` symbols in these proportions.
  constexpr Choice(const std::array<int, kSymbols>& weights, uint8_t seen) : pace_(seen) {
    int total = 0;
    for (const int weight : weights) total += weight;
    for (int i = 0, sum = 0; i < int{kSymbols}; sum += weights[i++]) below_[i] = sum * int{kCertain} / total;
  }

  // The shares of all symbols before this one.
  uint32_t Below(uint32_t symbol) const { return below_[symbol]; }

  // The symbol whose share holds `point`, which is below kCertain.
  uint32_t At(uint32_t point) const {
    const auto limit = static_cast<int16_t>(point);
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(-(Half(0) <= limit) - (Half(1) <= limit));
    return ((halves[0] + halves[1]) * 0x0001'0001'0001'0001 >> 48) - 1;
  }

  void Learn(uint32_t symbol) {
    const int pace = pace_.Next();
    Vector index = {0, 1, 2, 3, 4, 5, 6, 7};
#pragma GCC unroll 2
    for (size_t half = 0; half < 2; ++half, index += 8) {
      const Vector goal = index + ((index > static_cast<int16_t>(symbol)) & int16_t{kCertain - kSymbols});
      const Vector moved = Half(half) + ((goal - Half(half)) >> pace);
      std::memcpy(&below_[8 * half], &moved, sizeof moved);
    }
  }

 private:
  using Vector = int16_t __attribute__((vector_size(16)));
  Vector Half(size_t half) const {
    Vector vector;
    std::memcpy(&vector, &below_[8 * half], sizeof vector);
    return vector;
  }

  std::array<uint16_t, kSymbols + 1> below_ = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, kCertain};
  Pace pace_;
};

// The range stays above 2^32, and 32 bits leave at a time. Bits that cannot be predicted go to a second,
// plain stream.
class Encoder {
 public:
  static constexpr bool kDecodes = false;

  bool Code(Flag& odds, bool yes) {
    const uint64_t no = (range_ >> kOddsBits) * odds.no();
    Narrow(yes ? no : 0, yes ? range_ - no : no);
    odds.Learn(yes);
    return yes;
  }

  uint32_t Code(Choice& odds, uint32_t symbol) {
    const uint64_t unit = range_ >> kOddsBits;
    Narrow(unit * odds.Below(symbol), unit * (odds.Below(symbol + 1) - odds.Below(symbol)));
    odds.Learn(symbol);
    return symbol;
  }

  // The lowest `count` bits, of at most 32.
  uint64_t Bits(uint64_t value, int count) {
    value &= (uint64_t{1} << count) - 1;
    held_ |= value << held_bits_;
    held_bits_ += count;
    if (held_bits_ >= 32) {
      bits_.push_back(static_cast<uint32_t>(held_));
      held_ >>= 32;
      held_bits_ -= 32;
    }
    return value;
  }

  // Appends the number of the range coder's words, those words, and the plain bits.
  void Finish(Bytes& out) && {
    Narrow(UINT32_MAX, 1);  // The Decoder reads zeros past the end, so round up.
    ByteWriter writer(out);
    writer.U32(words_.size());
    writer.Raw({reinterpret_cast<const uint8_t*>(words_.data()), 4 * words_.size()});
    const size_t bytes = 4 * bits_.size() + (held_bits_ + 7) / 8;
    bits_.push_back(static_cast<uint32_t>(held_));
    writer.Raw({reinterpret_cast<const uint8_t*>(bits_.data()), bytes});
  }

 private:
  void Narrow(uint64_t from, uint64_t range) {
    low_ += from;
    if (low_ < from) {
      for (auto word = words_.rbegin(); ++*word == 0;) ++word;
    }
    range_ = range;
    if (range_ >> 32 == 0) {
      words_.push_back(low_ >> 32);
      low_ <<= 32;
      range_ <<= 32;
    }
  }

  uint64_t low_ = 0;
  uint64_t range_ = UINT64_MAX;
  uint64_t held_ = 0;
  int held_bits_ = 0;
  std::vector<uint32_t> words_;
  std::vector<uint32_t> bits_;
};

// Any input decodes to something, without end. The caller bounds its own work.
class Decoder {
 public:
  static constexpr bool kDecodes = true;

  explicit Decoder(ByteView coded) {
    ByteReader in(coded);
    words_ = in.Raw(size_t{4} * in.U32());
    bits_ = in.rest();
    point_ = Word() << 32;
    point_ |= Word();
  }

  bool Code(Flag& odds, bool /*yes*/) {
    const uint64_t no = (range_ >> kOddsBits) * odds.no();
    const bool yes = point_ >= no;
    Narrow(yes ? no : 0, yes ? range_ - no : no);
    odds.Learn(yes);
    return yes;
  }

  uint32_t Code(Choice& odds, uint32_t /*symbol*/) {
    const uint64_t unit = range_ >> kOddsBits;
    const uint32_t symbol = odds.At(std::min<uint64_t>(point_ / unit, kCertain - 1));
    Narrow(unit * odds.Below(symbol), unit * (odds.Below(symbol + 1) - odds.Below(symbol)));
    odds.Learn(symbol);
    return symbol;
  }

  uint64_t Bits(uint64_t /*value*/, int count) {
    const size_t byte = bit_ / 8;
    uint64_t window = 0;
    if (byte + sizeof window <= bits_.size()) {
      std::memcpy(&window, &bits_[byte], sizeof window);
    } else if (byte < bits_.size()) {
      std::memcpy(&window, &bits_[byte], bits_.size() - byte);
    }
    window >>= bit_ % 8;
    bit_ += count;
    return window & ((uint64_t{1} << count) - 1);
  }

 private:
  uint64_t Word() { return Field<uint32_t>(words_, 4 * next_word_++); }

  void Narrow(uint64_t from, uint64_t range) {
    point_ -= from;
    range_ = range;
    if (range_ >> 32 == 0) {
      point_ = point_ << 32 | Word();
      range_ <<= 32;
    }
  }

  ByteView words_;
  ByteView bits_;
  size_t next_word_ = 0;
  size_t bit_ = 0;
  uint64_t point_ = 0;
  uint64_t range_ = UINT64_MAX;
};

// A series of numbers. Each is the last again, or else its length in bits is coded against the recent
// lengths, and the bits below its highest are sent plain.
class Number {
 public:
  template <typename Coder>
  [[gnu::always_inline]] uint64_t Code(Coder& coder, uint64_t value) {
    const int shortest = std::max(usual_ / kScale - kBelowUsual, 0);
    int length = static_cast<int>(std::bit_width(value));
    uint32_t symbol = std::min<uint32_t>(length - shortest, kFar);
    if (value == last_) symbol = kAgain;
    symbol = coder.Code(odds_, symbol);
    if (symbol == kAgain) return last_;
    length = std::min<int>(symbol == kFar ? coder.Bits(length, 7) : shortest + symbol, 64);
    usual_ += (length * kScale + kScale / 2 - usual_) >> (symbol == kFar ? 1 : 3);
    const int plain = std::max(length - 1, 0);
    last_ = uint64_t{length > 0} << plain | coder.Bits(value, std::min(plain, 32));
    if (plain > 32) last_ |= coder.Bits(value >> 32, plain - 32) << 32;
    return last_;
  }

  // A difference that is as often negative as not. It comes back modulo 2^64, so that no sum overflows.
  template <typename Coder>
  [[gnu::always_inline]] uint64_t Either(Coder& coder, int64_t value) {
    const uint64_t folded = Code(coder, static_cast<uint64_t>(value) << 1 ^ value >> 63);
    return folded >> 1 ^ -(folded & 1);
  }

 private:
  static constexpr uint32_t kFar = 14, kAgain = 15;
  static constexpr int kBelowUsual = 7;
  static constexpr int kScale = 64;
  static constexpr Choice kAtFirst{{2, 2, 2, 2, 3, 5, 8, 10, 8, 4, 2, 1, 1, 1, 4, 16}, 6};

  Choice odds_ = kAtFirst;
  int usual_ = kBelowUsual * kScale;
  uint64_t last_ = 0;
};

// A series of differences, modulo 2^64, that mostly have one sign.
class Step {
 public:
  template <typename Coder>
  [[gnu::always_inline]] uint64_t Code(Coder& coder, uint64_t step) {
    fell_ = coder.Code(falls_[fell_], step >> 63);
    return fell_ ? -size_.Code(coder, -step) : size_.Code(coder, step);
  }

 private:
  Number size_;
  std::array<Flag, 2> falls_;
  bool fell_ = false;
};

// A value below `limit`, all being as likely. `limit` is from 1 to 2^31.
template <typename Coder>
uint32_t CodeBelow(Coder& coder, uint32_t value, uint32_t limit) {
  const int bits = static_cast<int>(std::bit_width(limit)) - 1;
  const uint32_t short_codes = (2U << bits) - limit;
  const uint32_t head = coder.Bits(value < short_codes ? value : (value + short_codes) / 2, bits);
  const bool longer = head >= short_codes;
  const uint32_t tail = coder.Bits(value + short_codes, longer);
  return longer ? 2 * head + tail - short_codes : head;
}

}  // namespace pgdiode::packing
