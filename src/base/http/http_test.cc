#include <gmock/gmock.h>

#include "base/http/poller.h"
#include "base/http/server.h"

namespace pgdiode {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class HttpTest : public ::testing::Test {
 protected:
  static HttpResponse Answer(std::string_view path) {
    if (path == "/large") return {.body = std::string(1 << 20, 'x')};
    return {.status = path == "/missing" ? 404 : 200, .body = std::string(path)};
  }

  Fd Connect(const std::string& request) const {
    const Address address = Address::Resolve(here).value();
    Fd socket = address.OpenSocket(SOCK_STREAM).value();
    CHECK(connect(socket.get(), address.get(), address.size) == 0);
    CHECK(send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL) >= 0);
    return socket;
  }

  static std::string ReadAll(const Fd& socket) {
    std::string all;
    std::array<char, 4096> piece{};
    for (ssize_t size = 0; (size = read(socket.get(), piece.data(), piece.size())) > 0;)
      all.append(piece.data(), size);
    return all;
  }

  // Each server's answer, or its error.
  static std::vector<std::string> AskOnce(const PollPlan& plan) {
    std::vector<std::string> answers(plan.servers.size());
    PollHttp(plan, [&](size_t index, const Result<std::string>& body) {
      answers[index] += body ? *body : body.error().message;
    });
    return answers;
  }

  std::unique_ptr<HttpServer> server = HttpServer::Start({"127.0.0.1", 0}, Answer).value();
  const Endpoint here{"127.0.0.1", server->port()};
};

TEST_F(HttpTest, AnswersTheVerbsThatHealthChecksUse) {
  EXPECT_THAT(ReadAll(Connect("GET /a?b HTTP/1.0\r\n\r\n")), EndsWith("\r\n\r\n/a"));
  EXPECT_THAT(ReadAll(Connect("OPTIONS /missing HTTP/1.0\r\n\r\n")), StartsWith("HTTP/1.0 404"));
  EXPECT_THAT(ReadAll(Connect("HEAD /a HTTP/1.0\r\n\r\n")), EndsWith("Content-Length: 2\r\n\r\n"));
  EXPECT_THAT(ReadAll(Connect("POST /a HTTP/1.1\r\nContent-Length: 9\r\n\r\n")), StartsWith("HTTP/1.1 405"));
  EXPECT_EQ(ReadAll(Connect("GET /" + std::string(20'000, 'a') + " HTTP/1.0\r\n\r\n")), "");
}

TEST_F(HttpTest, StuckClientsMakeWayAndDelayNobody) {
  std::vector<Fd> stuck;
  std::string never_read;
  for (int i = 0; i < 20; ++i) never_read += "GET /large HTTP/1.1\r\n\r\n";
  for (size_t i = 0; i < 3 * HttpServer::kMaxConnections; ++i)
    stuck.push_back(Connect(i % 64 == 63 ? never_read : "GET /half"));
  EXPECT_THAT(ReadAll(Connect("GET /health HTTP/1.0\r\n\r\n")), EndsWith("/health"));
  // The answer did not wait for a deadline: the newest of them is still connected, and the oldest is not.
  char byte = 0;
  EXPECT_EQ(recv(stuck[stuck.size() - 2].get(), &byte, 1, MSG_DONTWAIT), -1);
  EXPECT_EQ(errno, EAGAIN);
  EXPECT_EQ(ReadAll(stuck.front()), "");
}

TEST_F(HttpTest, APortInUseIsNamed) {
  EXPECT_THAT(HttpServer::Start(here, Answer).error().message, HasSubstr("cannot listen on " + here.Text()));
}

TEST_F(HttpTest, ThePollerSaysWhyEachServerFailed) {
  const Address loopback = Address::Resolve({"127.0.0.1", 0}).value();
  const Fd closed = loopback.OpenSocket(SOCK_STREAM).value();
  ASSERT_TRUE(Bind(closed, loopback, {}));
  EXPECT_THAT(AskOnce({{here, {"127.0.0.1", Address::Of(closed).port()}}, "/a", 1min}),
              ::testing::ElementsAre("/a", "Connection refused"));
  EXPECT_EQ(AskOnce({{here}, "/missing", 1min})[0], "it answers with HTTP status 404");
  EXPECT_EQ(AskOnce({{here}, "/large", 1min})[0].substr(0, 99), "body limit exceeded");
  const Fd deaf = Listen({"127.0.0.1", 0}).value();
  EXPECT_EQ(AskOnce({{{"127.0.0.1", Address::Of(deaf).port()}}, "/a", 10ms})[0], "no answer within 0.01 s");
}

TEST_F(HttpTest, ThePollerLooksUpNames) {
  const auto named = HttpServer::Start({"localhost", 0}, Answer).value();
  EXPECT_EQ(AskOnce({{{"localhost", named->port()}}, "/a", 1min})[0], "/a");
}

TEST_F(HttpTest, AServerThatHangsDelaysNoOtherAndAClosedConnectionIsMadeAgain) {
  const Fd deaf = Listen({"127.0.0.1", 0}).value();
  std::stop_source stop;
  int answers = 0;
  const auto heard = [&](size_t index, const Result<std::string>& body) {
    EXPECT_TRUE(index == 1 && body);
    if (++answers == 5) {
      // This closes the poller's connection, as the oldest.
      std::vector<Fd> crowd;
      while (crowd.size() <= HttpServer::kMaxConnections) crowd.push_back(Connect(""));
      ReadAll(Connect("GET / HTTP/1.0\r\n\r\n"));
    }
    if (answers == 10) stop.request_stop();
  };
  PollHttp({{{"127.0.0.1", Address::Of(deaf).port()}, here}, "/a", 1h, 1ms}, heard, stop.get_token());
  EXPECT_EQ(answers, 10);
}

}  // namespace
}  // namespace pgdiode
