#pragma once

#include "base/http/server.h"
#include "base/text/json.h"

namespace pgdiode {

// Answers a request to a node. Every route is a view of the same snapshot, so they cannot disagree.
HttpResponse AnswerFromStatus(std::string_view path, const Json& status);

}  // namespace pgdiode
