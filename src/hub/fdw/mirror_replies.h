// What a route reads of a mirror's replies. It needs none of PostgreSQL's headers, so that it can be fuzzed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

namespace pgdiode::hub {

// Each part is within one line of the text, and is empty if the text lacks it.
struct LoginError {
  std::string_view sqlstate;  // Of the mirror's own error.
  std::string_view message;
  std::string_view detail;
  std::string_view hint;
};

// libpq gives the error of a login only as text, such as "... FATAL:  28000: why\nHINT:  cure\n".
inline LoginError ParseLoginError(std::string_view text) {
  const auto line_after = [&](std::string_view label) {
    const size_t found = text.find(label);
    const std::string_view rest =
        text.substr(found == std::string_view::npos ? text.size() : found + label.size());
    return rest.substr(0, rest.find('\n'));
  };
  constexpr size_t kCodeSize = 5;
  const std::string_view error = line_after(":  ");
  if (error.find_first_not_of("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") != kCodeSize ||
      error.substr(kCodeSize, 2) != ": ")
    return {{}, line_after(""), {}, {}};
  return {error.substr(0, kCodeSize), error.substr(kCodeSize + 2), line_after("\nDETAIL:  "),
          line_after("\nHINT:  ")};
}

// Follows the lengths of the protocol's messages, each of which begins with a byte and a length of four.
class MessageEnds {
 public:
  bool at_end() const { return header_bytes_ == 0 && body_left_ == 0; }

  // Returns whether the bytes complete the code of an error that says "permission denied".
  bool Pass(std::span<const char> bytes) {
    constexpr uint64_t kDeniedField = 0x43'34'32'35'30'31'00;  // "C42501", between two zeros.
    bool denied = false;
    while (!bytes.empty()) {
      const size_t skipped = std::min(bytes.size(), body_left_);
      body_left_ -= skipped;
      for (const char byte : bytes.first(is_error_ ? skipped : 0)) {
        last_bytes_ = last_bytes_ << 8 | static_cast<uint8_t>(byte);
        denied |= last_bytes_ == kDeniedField;
      }
      if (skipped == 0) {
        if (header_bytes_ == 0) is_error_ = bytes[0] == 'E';
        length_ = length_ << 8 | static_cast<uint8_t>(bytes[0]);
        header_bytes_ = (header_bytes_ + 1) % 5;
        if (header_bytes_ == 0) body_left_ = length_ - 4;
      }
      bytes = bytes.subspan(std::max<size_t>(skipped, 1));
    }
    return denied;
  }

 private:
  bool is_error_ = false;
  uint64_t last_bytes_ = 0;  // Of the errors' fields.
  int header_bytes_ = 0;
  uint32_t length_ = 0;
  size_t body_left_ = 0;
};

}  // namespace pgdiode::hub
