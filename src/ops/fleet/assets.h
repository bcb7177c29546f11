#pragma once

#include <optional>

#include "base/http/server.h"

namespace pgdiode {

// A file of the fleet page, from web/.
std::optional<HttpResponse> FindAsset(std::string_view path);

}  // namespace pgdiode
