#include <fmt/ranges.h>

#include <sstream>

#include "base/crypto/sha256.h"
#include "past/history/list.h"

using namespace pgdiode;

// Each line of the input is an entry, which gets its right hash. What is taken can be added to, and read
// again.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::ignore = history::List::Parse(AsText({data, size}));
  history::List first;
  std::string text = first.Begin({});
  std::string head = first.head();
  std::istringstream entries{std::string(AsText({data, size}))};
  for (std::string entry; std::getline(entries, entry);) {
    Sha256 hash;
    hash.Add(AsBytes(head + entry));
    head = fmt::format("{:02x}", fmt::join(hash.value(), ""));
    text += fmt::format("{{\"hash\":\"{}\",\"entry\":{}}}\n", head, entry);
  }
  auto list = history::List::Parse(text);
  if (!list) return 0;
  for (const auto& slice : std::map(list->slices())) text += list->Put(slice.second);
  CHECK(history::List::Parse(text).value().slices() == list->slices());
  return 0;
}
