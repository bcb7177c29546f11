// Times both codes on one thread, and checks every answer.
//
// Usage: coding_bench [K]    With K, only RaptorQ at that block size.
#include <fmt/core.h>

#include <chrono>
#include <cstdlib>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "codec/coding/kernels.h"
#include "codec/coding/raptorq.h"
#include "codec/coding/reed_solomon.h"
#include "tests/fixtures/test_blocks.h"

namespace pgdiode {
namespace {

constexpr size_t kSymbolSize = 1408;
constexpr int kRounds = 31;

class Samples {
 public:
  template <typename Work>
  void Time(Work work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    seconds_.push_back(std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  }

  void Print(std::string_view code, size_t k, std::string_view what, size_t bytes) {
    std::sort(seconds_.begin(), seconds_.end());
    const double median = seconds_[seconds_.size() / 2];
    fmt::print("{:<13} K={:<6} {:<32} {:>10.1f} us {:>7.0f} MB/s  (best {:.1f} us)\n", code, k, what,
               median * 1e6, static_cast<double>(bytes) / median / 1e6, seconds_.front() * 1e6);
  }

 private:
  std::vector<double> seconds_;
};

void BenchRaptorQ(uint32_t k, std::mt19937& random) {
  const Bytes block = RandomBytes(k * kSymbolSize, random);
  Bytes out(block.size());
  Samples set_up;
  for (int round = 0; round < kRounds; ++round) {
    std::optional<RaptorQEncoder> encoder;
    set_up.Time([&] { encoder.emplace(block, kSymbolSize); });
    encoder->Encode(0, out);
    CHECK(out == block);
  }
  set_up.Print("RaptorQ", k, "set up", block.size());

  const RaptorQEncoder encoder(block, kSymbolSize);
  Samples repair_time;
  for (const auto& [percent, surplus] : {std::pair{2U, 2U}, {10, 2}, {10, 32}, {50, 2}, {100, 2}}) {
    const uint32_t lost = (k * percent + 99) / 100;
    out.resize((lost + surplus) * kSymbolSize);
    Samples decode;
    for (uint32_t round = 0; round < kRounds; ++round) {
      // The repair symbols are checked by decoding from them.
      const uint32_t first_id = k + round * (lost + surplus);
      Samples untimed;
      (percent == 100 ? repair_time : untimed).Time([&] { encoder.Encode(first_id, out); });
      std::vector<RepairSymbol> repair;
      for (uint32_t i = 0; i < lost + surplus; ++i) {
        repair.push_back({first_id + i, ByteView(out).subspan(i * kSymbolSize, kSymbolSize)});
      }
      const auto missing = RandomIds(0, k, lost, random);
      Bytes received = Damaged(block, kSymbolSize, missing);
      decode.Time([&] { CHECK(RaptorQDecode(received, kSymbolSize, missing, repair)); });
      CHECK(received == block);
    }
    decode.Print("RaptorQ", k, fmt::format("decode, {}% lost, {} spare", percent, surplus), block.size());
  }
  repair_time.Print("RaptorQ", k, "repair symbols", out.size());
}

void BenchReedSolomon(uint32_t k, uint32_t lost, std::mt19937& random) {
  const Bytes block = RandomBytes(k * kSymbolSize, random);
  Bytes parity(lost * kSymbolSize);
  std::vector<RepairSymbol> repair;
  for (uint32_t i = 0; i < lost; ++i) {
    repair.push_back({k + i, ByteView(parity).subspan(i * kSymbolSize, kSymbolSize)});
  }
  Samples encode;
  Samples decode;
  for (int round = 0; round < kRounds; ++round) {
    encode.Time([&] { ReedSolomonEncode(block, kSymbolSize, k, parity); });
    const auto missing = RandomIds(0, k, lost, random);
    Bytes received = Damaged(block, kSymbolSize, missing);
    decode.Time([&] { CHECK(ReedSolomonDecode(received, kSymbolSize, missing, repair)); });
    CHECK(received == block);
  }
  encode.Print("Reed-Solomon", k, fmt::format("encode {} parity", lost), block.size());
  decode.Print("Reed-Solomon", k, fmt::format("decode, {} lost", lost), block.size());
}

}  // namespace
}  // namespace pgdiode

int main(int argc, char** argv) {
  std::mt19937 random(1);
  const uint64_t only = argc == 2 ? std::strtoul(argv[1], nullptr, 10) : 0;
  if (argc > 1 && (only < 1 || only > pgdiode::kMaxRaptorQSymbols)) {
    fmt::print(stderr, "Usage: coding_bench [K], with K from 1 to {}\n", pgdiode::kMaxRaptorQSymbols);
    return 2;
  }
  fmt::print("{}-byte symbols, {} kernels, median of {} rounds\n", pgdiode::kSymbolSize,
             pgdiode::BestKernels().name, pgdiode::kRounds);
  if (only != 0) {
    pgdiode::BenchRaptorQ(static_cast<uint32_t>(only), random);
    return 0;
  }
  for (const uint32_t k : {1, 10, 100, 1000, 12000}) pgdiode::BenchRaptorQ(k, random);
  for (const auto& [k, lost] : {std::pair{6, 3}, {32, 8}, {128, 3}, {128, 64}, {170, 85}}) {
    pgdiode::BenchReedSolomon(k, lost, random);
  }
}
