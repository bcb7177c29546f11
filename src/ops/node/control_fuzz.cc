#include <thread>

#include "base/bytes.h"
#include "ops/node/control.h"
#include "tests/fixtures/bare_control_socket.h"
#include "tests/testing/postgres_server.h"

using namespace pgdiode;

// The input is a command for a node, and then a reply for the command's giver.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const ScratchDirectory directory;
  const std::string input(AsText({data, size}));
  if (input.empty() || size > BareControlSocket::kMaxMessage / 2) return 0;
  CHECK(RealDisk().MakeDirectories(directory.path() / ControlSocket::kDirectory));
  {
    ControlSocket control(directory.path());
    const BareControlSocket giver = BareControlSocket::Connect(directory.path());
    giver.Send(input);
    control.Serve([](const std::string& command) -> Result<> { return Fail(command); });
    CHECK(giver.Receive() == '-' + input + '\0');
  }
  const BareControlSocket listener = BareControlSocket::Listen(directory.path());
  const std::jthread node([&] {
    const BareControlSocket giver = listener.Accept();
    CHECK(giver.Receive() == "open");
    giver.Send(input);
  });
  CHECK(SendCommand(directory.path(), "open", 5min).has_value() == input.starts_with('+'));
  return 0;
}
