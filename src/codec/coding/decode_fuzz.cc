// Gives both decoders arbitrary shapes, losses and ids. True symbols must yield the true block or a refusal.
#include "base/result.h"
#include "codec/coding/raptorq.h"
#include "codec/coding/reed_solomon.h"
#include "tests/fixtures/test_blocks.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  ByteReader input({data, size});
  const bool fountain = input.U8() & 1;
  const uint32_t k = 1 + input.U16() % (fountain ? 600 : kMaxReedSolomonSymbols);
  const size_t symbol_size = 1 + input.U8();
  std::mt19937 random(1);
  const Bytes block = RandomBytes(k * symbol_size, random);

  // Steps of zero repeat an id, and large ones leave the block or wrap around.
  std::vector<uint32_t> missing(input.U8());
  uint16_t last = 0;
  for (uint32_t& id : missing) id = last += static_cast<int8_t>(input.U8());
  const bool valid =
      std::adjacent_find(missing.begin(), missing.end(), std::greater_equal()) == missing.end() &&
      (missing.empty() || missing.back() < k);

  const RaptorQEncoder encoder(block, symbol_size);
  const uint32_t max_id = fountain ? kMaxRaptorQId : kMaxReedSolomonSymbols - 1;
  std::vector<uint32_t> ids;
  std::vector<bool> truncated;
  while (!input.rest().empty()) {
    const uint8_t form = input.U8();
    ids.push_back(static_cast<uint32_t>(input.Number(1 + form % 4)));
    truncated.push_back(form >= 240);
  }
  RepairSet repair(ids, symbol_size, [&](uint32_t id, MutableBytes out) {
    if (id < k || id > max_id) return;
    fountain ? encoder.Encode(id, out) : ReedSolomonEncode(block, symbol_size, id, out);
  });
  for (size_t i = 0; i < ids.size(); ++i) {
    if (truncated[i]) repair.symbols[i].bytes = repair.symbols[i].bytes.subspan(1);
  }

  const Bytes damaged = valid ? Damaged(block, symbol_size, missing) : block;
  Bytes received = damaged;
  const bool decoded =
      (fountain ? RaptorQDecode : ReedSolomonDecode)(received, symbol_size, missing, repair.symbols);
  CHECK(valid || !decoded);
  CHECK(received == (decoded ? block : damaged));
  return 0;
}
