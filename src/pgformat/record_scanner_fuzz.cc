#include "pgformat/record_scanner.h"

// The outcome must not depend on how the bytes are cut. Tiny pages bring every boundary within reach.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr pgdiode::WalLayout kLayout{.segment_bytes = 256, .page_bytes = 64};
  using Found = std::vector<std::pair<pgdiode::WalRecord, std::string>>;
  Found at_once;
  pgdiode::RecordScanner whole(kLayout, kLayout.segment_bytes);
  const bool proves = size % 2 == 1;
  if (proves) whole.Prove(1);
  whole.Gather(size);
  const bool valid =
      whole
          .Feed({data, size},
                [&](const auto& record) { at_once.emplace_back(record, pgdiode::AsText(whole.bytes())); })
          .has_value();

  Found by_byte;
  pgdiode::RecordScanner cut(kLayout, kLayout.segment_bytes);
  if (proves) cut.Prove(1);
  cut.Gather(size);
  for (size_t i = 0; i < size; ++i) {
    if (!cut.Feed({data + i, 1},
                  [&](const auto& record) { by_byte.emplace_back(record, pgdiode::AsText(cut.bytes())); }))
      break;
    CHECK(cut.record_end() <= cut.position());
  }
  CHECK(cut.Feed({}).has_value() == valid && by_byte == at_once && cut.record_end() == whole.record_end());
  return 0;
}
