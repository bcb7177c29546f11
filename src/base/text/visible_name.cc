#include "base/text/visible_name.h"

#include <boost/locale/encoding_utf.hpp>
#include <regex>

namespace pgdiode {

std::string VisibleName(const std::string& name) {
  // Unicode's White_Space and Default_Ignorable_Code_Point, but for the controls that Printable() escapes.
  static const std::wregex blanks(L"[ \u00a0\u1680\u2000-\u200a\u202f\u205f\u3000]+");
  static const std::wregex unseen(
      L"[\u00ad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u2060-\u2065\u206a-\u206f\u3164\ufe00-\ufe0f"
      L"\ufeff\uffa0\U000e0000-\U000e0fff]");
  static const std::wregex ends(L"^ | $");
  constexpr size_t kLongest = 1000;  // std::regex recurses at each character.
  if (name.size() > kLongest) return name;
  std::wstring text = boost::locale::conv::utf_to_utf<wchar_t>(name);
  text =
      std::regex_replace(std::regex_replace(std::regex_replace(text, unseen, L""), blanks, L" "), ends, L"");
  return boost::locale::conv::utf_to_utf<char>(text);
}

}  // namespace pgdiode
