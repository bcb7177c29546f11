// The wrapper's own directory builds only PostgreSQL's modules, so this target is here.
#include "base/result.h"
#include "hub/fdw/mirror_replies.h"

using namespace pgdiode;

namespace {

void CheckLoginError(std::string_view text) {
  const hub::LoginError error = hub::ParseLoginError(text);
  CHECK(error.sqlstate.empty() || error.sqlstate.size() == 5);
  for (const std::string_view part : {error.sqlstate, error.message, error.detail, error.hint})
    CHECK(part.find('\n') == part.npos && text.find(part) != text.npos);
}

// Each piece is one message, which arrives in two parts.
void CheckMessageEnds(std::string_view pieces) {
  hub::MessageEnds ends;
  while (pieces.size() >= 2) {
    const std::string_view body = pieces.substr(2, size_t{3} * static_cast<uint8_t>(pieces[0]));
    const size_t length = body.size() + 4;
    std::string message = {pieces[1], 0, 0, static_cast<char>(length >> 8), static_cast<char>(length)};
    message += body;
    const size_t cut = static_cast<uint8_t>(pieces[1]) % message.size();
    ends.Pass(std::span(message).first(cut));
    CHECK(ends.at_end() == (cut == 0));
    ends.Pass(std::span(message).subspan(cut));
    CHECK(ends.at_end());
    pieces.remove_prefix(2 + body.size());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  CheckLoginError(text);
  CheckLoginError("connection failed: FATAL:  " + text);
  CHECK(hub::ParseLoginError("connection failed: FATAL:  28P01: " + text).sqlstate == "28P01");
  CheckMessageEnds(text);
  CHECK(!hub::MessageEnds().Pass(text) || text.find('E') != text.npos);
  return 0;
}
