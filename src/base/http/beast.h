// Boost.Beast, under short names. It is slow to compile, so no other header includes this one.
#pragma once

// clang-format off
#include <utility>  // Asio 1.74 uses std::exchange without it.
// clang-format on

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace pgdiode {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

}  // namespace pgdiode
