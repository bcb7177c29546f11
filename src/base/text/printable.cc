#include "base/text/printable.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/locale/encoding_utf.hpp>

#include "base/thread.h"

namespace pgdiode {
namespace {

class MessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& out) override {
    if (!thread_owner.empty()) fmt::format_to(std::back_inserter(out), "[{}] ", thread_owner);
    out.append(Printable({message.payload.data(), message.payload.size()}));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<MessageFlag>(); }
};

}  // namespace

std::string Printable(std::string_view text) {
  std::u32string printable;
  for (const char32_t c : boost::locale::conv::utf_to_utf<char32_t>(text.begin(), text.end())) {
    if (c < 0x20 || (c >= 0x7f && c < 0xa0) || (c >= 0x200b && c < 0x2010) || (c >= 0x2028 && c < 0x202f) ||
        (c >= 0x2066 && c < 0x206a)) {
      const std::string escape = fmt::format("\\u{:04x}", static_cast<uint32_t>(c));
      printable.append(escape.begin(), escape.end());
    } else {
      printable += c;
    }
  }
  return boost::locale::conv::utf_to_utf<char>(printable);
}

void StartLog() {
  if (const char* name = secure_getenv(kLogNameVariable)) thread_owner = name;
  spdlog::set_default_logger(spdlog::stderr_color_mt("pgdiode"));
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<MessageFlag>('*').set_pattern("%Y-%m-%d %T.%e %^%l%$: %*");
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace pgdiode
