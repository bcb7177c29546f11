#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/disk.h"
#include "base/net/endpoint.h"

namespace pgdiode {

// Reads a TOML file key by key. Keys are dotted paths. A getter that meets a problem notes it and returns a
// stand-in, so the caller reads everything and then asks Finish() once.
class TomlFile {
 public:
  // Messages about a `secret` file never quote it.
  static Result<TomlFile> Load(const Path& path, bool secret = false);
  TomlFile(TomlFile&&) noexcept;
  ~TomlFile();

  bool Has(const std::string& key) const;
  // With no `fallback`, the key is required.
  std::string Text(const std::string& key, const std::optional<std::string>& fallback = std::nullopt);
  // One of `choices`, in any letter case. The first is the default.
  std::string Choice(const std::string& key, const std::vector<std::string>& choices);
  double Number(const std::string& key, double least, double most,
                std::optional<double> fallback = std::nullopt);
  uint64_t Whole(const std::string& key, double least, double most,
                 std::optional<double> fallback = std::nullopt);
  // Relative to the file's own directory.
  Path FilePath(const std::string& key);
  Endpoint Address(const std::string& key);
  std::optional<Endpoint> OptionalAddress(const std::string& key);
  // A list, or one address alone.
  std::vector<Endpoint> Addresses(const std::string& key, size_t least);
  // The number of [[key]] tables. Their own keys are then like "key[0].name".
  size_t CountTables(const std::string& key);

  void Complain(const std::string& key, const std::string& problem, const std::string& hint = {});
  // The first key that nothing has asked for, which is likely a misspelling, or else the first problem.
  Result<> Finish() const;
  Result<> FirstProblem() const;

 private:
  struct State;
  explicit TomlFile(std::unique_ptr<State> state);
  Endpoint ParseAddress(const std::string& key, const std::string& text);

  std::unique_ptr<State> state_;
};

}  // namespace pgdiode
