#include "base/http/poller.h"

#include <deque>
#include <future>

#include "base/http/beast.h"
#include "base/thread.h"

namespace pgdiode {
namespace {

// One server's cycle: look up, connect, ask, read, wait. A connection is kept for the next round.
class Target {
 public:
  Target(asio::io_context& io, const PollPlan& plan, const Endpoint& server, bool only_probed,
         std::function<void(Result<std::string>)> heard)
      : plan_(plan),
        server_(server),
        only_probed_(only_probed),
        heard_(std::move(heard)),
        socket_(io),
        timer_(io),
        pause_(io) {
    request_.target(plan.path);
    request_.method(http::verb::get);
    request_.set(http::field::host, server.Text());
    Begin();
  }

 private:
  // NOLINTBEGIN(misc-no-recursion): each step only schedules the next
  void Begin() {
    began_ = Now();
    timer_.expires_after(plan_.patience);
    timer_.async_wait(Then([this](const ErrorCode&) {
      Finish(Fail(fmt::format("no answer within {:g} s", Seconds(plan_.patience))));
    }));
    reused_ = socket_.is_open();
    reused_ ? Ask() : Find();
  }

  void Find() {
    ErrorCode is_name;
    if (const auto ip = asio::ip::make_address(server_.host, is_name); !is_name)
      return Connect({Tcp::endpoint(ip, server_.port)});
    if (!lookup_.valid()) {
      // It cannot be interrupted, and must not be waited for.
      auto lookup = Detached([server = server_] { return Address::ResolveAll(server); });
      if (!lookup) return Finish(Fail(lookup.error()));
      lookup_ = std::move(*lookup);
    }
    if (lookup_.wait_for(0s) != std::future_status::ready) {
      pause_.expires_after(5ms);
      return pause_.async_wait(Then([this](const ErrorCode&) { Find(); }));
    }
    const Result<std::vector<Address>> addresses = lookup_.get();
    if (!addresses) return Finish(Fail(addresses.error()));
    std::vector<Tcp::endpoint> endpoints;
    for (const Address& address : *addresses)
      std::memcpy(endpoints.emplace_back().data(), address.get(), address.size);
    Connect(endpoints);
  }

  // Tries them in turn. Each gets its share of the time that is left.
  void Connect(const std::vector<Tcp::endpoint>& endpoints) {
    const std::vector<Tcp::endpoint> rest(endpoints.begin() + 1, endpoints.end());
    if (!rest.empty()) {
      pause_.expires_after((began_ + plan_.patience - Now()) / std::ssize(endpoints));
      pause_.async_wait(Then([this, ended = connects_ended_](const ErrorCode&) {
        if (ended == connects_ended_) Close();
      }));
    }
    socket_.async_connect(endpoints.front(),
                          Then([this, rest](const ErrorCode& error) { Connected(error, rest); }));
  }

  void Connected(const ErrorCode& error, const std::vector<Tcp::endpoint>& untried) {
    ++connects_ended_;
    pause_.cancel();
    if (!error) return only_probed_ ? Probe() : Ask();
    if (untried.empty()) return Failed(error);
    Close();
    Connect(untried);
  }

  void Probe() {
    ErrorCode ignored;
    socket_.shutdown(Tcp::socket::shutdown_send, ignored);
    socket_.async_read_some(asio::buffer(&first_byte_, 1), Then([this](const ErrorCode& error) {
                              Close();
                              Finish(std::string(error ? 0 : 1, first_byte_));
                            }));
  }

  void Ask() {
    http::async_write(socket_, request_,
                      Then([this](const ErrorCode& error) { error ? Failed(error) : Read(); }));
  }

  void Read() {
    // The operation keeps these, since it may be abandoned at the deadline.
    struct Reading {
      boost::beast::flat_buffer buffer{64 << 10};
      http::response_parser<http::string_body> parser;
    };
    const auto reading = std::make_shared<Reading>();
    reading->parser.body_limit(plan_.max_bytes);
    reading->buffer.reserve(8 << 10);
    const Handler read = Then([this, reading](const ErrorCode& error) {
      error ? Failed(error) : Answered(reading->parser.release());
    });
    // In one step, Beast 1.74 would overlook the limit.
    http::async_read_header(
        socket_, reading->buffer, reading->parser, Then([this, reading, read](const ErrorCode& error) {
          error ? Failed(error) : http::async_read(socket_, reading->buffer, reading->parser, Handler(read));
        }));
  }

  void Answered(http::response<http::string_body> response) {
    if (!response.keep_alive()) Close();
    if (response.result_int() != 200)
      return Finish(Fail(fmt::format("it answers with HTTP status {}", response.result_int())));
    Finish(std::move(response.body()));
  }

  void Failed(const ErrorCode& error) {
    Close();
    // A server may close a connection that it has kept.
    std::exchange(reused_, false) ? Find() : Finish(Fail(error.message()));
  }

  void Finish(Result<std::string> body) {
    ++round_;
    if (!body || !plan_.interval) Close();
    heard_(std::move(body));
    timer_.cancel();
    if (!plan_.interval) return;
    timer_.expires_at(began_ + *plan_.interval);
    timer_.async_wait(Then([this](const ErrorCode&) { Begin(); }));
  }

  // Makes a handler that does nothing once its round is over.
  struct Handler {
    const Target* target;
    uint64_t round;
    std::function<void(const ErrorCode&)> step;

    void operator()(const ErrorCode& error, size_t /*bytes*/ = 0) const {
      if (round == target->round_) step(error);
    }
  };
  Handler Then(std::function<void(const ErrorCode&)> step) const { return {this, round_, std::move(step)}; }
  // NOLINTEND(misc-no-recursion)

  void Close() {
    ErrorCode ignored;
    socket_.close(ignored);
  }

  const PollPlan& plan_;
  const Endpoint server_;
  const bool only_probed_;
  const std::function<void(Result<std::string>)> heard_;
  http::request<http::empty_body> request_;
  Tcp::socket socket_;
  asio::steady_timer timer_;
  asio::steady_timer pause_;
  std::future<Result<std::vector<Address>>> lookup_;
  uint64_t round_ = 0;
  uint64_t connects_ended_ = 0;
  Instant began_;
  bool reused_ = false;
  char first_byte_ = 0;
};

}  // namespace

void PollHttp(const PollPlan& plan, const std::function<void(size_t, Result<std::string>)>& heard,
              const std::stop_token& stop) {
  asio::io_context io(1);
  std::deque<Target> targets;
  const auto add = [&](const Endpoint& server, bool only_probed) {
    targets.emplace_back(
        io, plan, server, only_probed,
        [&heard, index = targets.size()](Result<std::string> body) { heard(index, std::move(body)); });
  };
  for (const Endpoint& server : plan.servers) add(server, false);
  for (const Endpoint& server : plan.probed) add(server, true);
  const std::stop_callback on_stop(stop, [&] { io.stop(); });
  io.run();
}

}  // namespace pgdiode
