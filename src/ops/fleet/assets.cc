#include "ops/fleet/assets.h"

#include <map>

namespace pgdiode {

std::optional<HttpResponse> FindAsset(std::string_view path) {
  static const std::map<std::string_view, std::string_view> assets = {
#include "assets.inc"
  };
  static const std::map<std::string_view, std::string> types = {
      {".html", "text/html"}, {".css", "text/css"}, {".js", "text/javascript"}, {".svg", "image/svg+xml"}};
  const auto found = assets.find(path == "/" ? "/index.html" : path);
  if (found == assets.end()) return std::nullopt;
  const auto& [name, text] = *found;
  return HttpResponse{.type = types.at(name.substr(name.rfind('.'))) + "; charset=utf-8",
                      .body = std::string(text)};
}

}  // namespace pgdiode
