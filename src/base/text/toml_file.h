#pragma once

#include <map>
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
  static constexpr uint64_t kMaxBytes = 2 << 20;

  // Messages about a `secret` file never quote it.
  static Result<TomlFile> Load(const Path& path, bool secret = false);
  // From now on, this process loads `text` for that path. Call it before any other thread loads a file.
  static void Substitute(const Path& path, std::string text);
  // Reads `text` as if it were the file at `path`.
  static Result<TomlFile> Parse(const std::string& text, const Path& path, bool secret = false);
  TomlFile(TomlFile&&) noexcept;
  ~TomlFile();

  bool Has(const std::string& key) const;
  // Unlike Has(), this does not count as asking for all that the table holds.
  bool HasTable(const std::string& key) const;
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
  // A list of texts, or one alone.
  std::vector<std::string> Words(const std::string& key);
  bool Flag(const std::string& key);
  // Every value under [key], as text, by its dotted name.
  std::map<std::string, std::string> Table(const std::string& key);
  // The names directly under [key], sorted. None if there is no such table.
  std::vector<std::string> Names(const std::string& key);
  // The number of [[key]] tables. Their own keys are then like "key[0].name".
  size_t CountTables(const std::string& key);

  // "FILE, line N", or just the file if it lacks the key.
  std::string Where(const std::string& key) const;
  void Complain(const std::string& key, const std::string& problem, const std::string& hint = {});
  // Unlike Complain(), this leaves a misspelt key within the table to be reported first.
  void ComplainOfTable(const std::string& key, const std::string& problem, const std::string& hint = {});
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
