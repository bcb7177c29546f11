#include <unistd.h>

#include <iostream>

#include "cli/commands.h"
#include "hub/node/people.h"

namespace pgdiode {
namespace {

std::string Prompt(const char* words) {
  const char* typed = getpass(words);  // NOLINT(concurrency-mt-unsafe): there is no other thread
  return typed != nullptr ? typed : "";
}

Result<> PrintVerifier() {
  std::string password;
  if (isatty(STDIN_FILENO) != 0) {
    password = Prompt("Password: ");
    if (Prompt("Again: ") != password) return Fail("the two passwords differ");
  } else {
    std::getline(std::cin, password);
  }
  if (password.empty()) return Fail("the password is empty");
  fmt::print("password = \"{}\"\n", TRY(ScramVerifier(password)));
  return {};
}

}  // namespace

Action DeclarePassword(CLI::App& app) {
  app.footer("It asks at the terminal, or reads one line from standard input.");
  return PrintVerifier;
}

}  // namespace pgdiode
