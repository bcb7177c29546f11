#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/net/endpoint.h"

namespace pgdiode {

struct HttpResponse {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
  std::string deflated;  // If set, what a client gets that accepts it.

  void Deflate();
};

// Answers GET, HEAD and OPTIONS on one thread that never waits for a client, so slow ones delay nobody.
// When it is full, the connection that was served longest ago makes way for the new one.
class HttpServer {
 public:
  static constexpr size_t kMaxConnections = 128;

  // `answer` is given the path, without the query. It must not wait for anything.
  using Answer = std::function<HttpResponse(std::string_view path)>;
  static Result<std::unique_ptr<HttpServer>> Start(const Endpoint& listen, Answer answer);

  virtual ~HttpServer() = default;
  virtual uint16_t port() const = 0;
};

}  // namespace pgdiode
