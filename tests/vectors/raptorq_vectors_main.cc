// Checks RaptorQ against a JSON file of vectors made by other implementations of RFC 6330.
//
// RAPTORQ_VECTORS names the file. If it is unset, this exits with 77, which ctest reports as skipped.
#include <fmt/format.h>
#include <openssl/sha.h>

#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "codec/coding/raptorq.h"
#include "codec/coding/raptorq_tables.h"
#include "tests/fixtures/test_blocks.h"

namespace pgdiode {
namespace {

using nlohmann::json;

void Require(bool condition, const std::string& complaint) {
  if (!condition) throw std::runtime_error(complaint);
}

std::string Hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

std::string Sha256Hex(ByteView bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest;
  SHA256(bytes.data(), bytes.size(), digest.data());
  return Hex(digest);
}

Bytes SourceBlock(size_t k, size_t symbol_size, uint32_t seed) {
  Require(k >= 1 && k <= kMaxRaptorQSymbols && symbol_size >= 1,
          fmt::format("K={} T={} is not a valid block", k, symbol_size));
  Bytes block(k * symbol_size);
  for (uint8_t& byte : block) {
    seed = seed * 1664525 + 1013904223;
    byte = static_cast<uint8_t>(seed >> 24);
  }
  return block;
}

Bytes Symbol(const RaptorQEncoder& encoder, size_t id, size_t symbol_size) {
  Require(id <= kMaxRaptorQId, fmt::format("ESI {} is out of range", id));
  Bytes symbol(symbol_size);
  encoder.Encode(static_cast<uint32_t>(id), symbol);
  return symbol;
}

void CheckEncoding(const json& entry) {
  const size_t k = entry.at("K");
  const size_t size = entry.at("T");
  const Bytes block = SourceBlock(k, size, entry.at("seed"));
  Require(Sha256Hex(block) == entry.at("source_sha256"), fmt::format("K={} T={}: wrong source", k, size));

  const RaptorQEncoder encoder(block, size);
  size_t checked = 0;
  for (const auto& [key, describe] : {std::pair{"repair_hex", &Hex}, {"repair_sha256", &Sha256Hex}}) {
    if (!entry.contains(key)) continue;
    for (const auto& item : entry.at(key).items()) {
      Require(describe(Symbol(encoder, std::stoul(item.key()), size)) == item.value(),
              fmt::format("K={} T={}: ESI {} differs", k, size, item.key()));
      ++checked;
    }
  }
  Require(checked > 0, fmt::format("K={} T={}: no repair symbols are listed", k, size));
}

void CheckEveryKPrime(const json& section) {
  const size_t size = section.at("T");
  Require(!section.at("repair_hex").empty(), "all_k_prime lists no symbols");
  for (const auto& item : section.at("repair_hex").items()) {
    const size_t k = std::stoul(item.key());
    const RaptorQEncoder encoder(SourceBlock(k, size, section.at("seed")), size);
    std::string hex;
    for (const size_t offset : section.at("esi_offsets")) hex += Hex(Symbol(encoder, k + offset, size));
    Require(hex == item.value(), fmt::format("K'={}: repair symbols differ", k));
  }
}

void CheckDecoding(const json& entry) {
  constexpr size_t kSize = 72;
  const size_t k = entry.at("K");
  std::vector<uint32_t> missing = entry.at("missing_source_esis");
  std::sort(missing.begin(), missing.end());
  Require(missing.empty() || missing.back() < k, fmt::format("K={}: a missing ESI is out of range", k));
  const std::vector<uint32_t> ids = entry.at("received_repair_esis");

  const Bytes block = SourceBlock(k, kSize, 1);
  const RaptorQEncoder encoder(block, kSize);
  const RepairSet repair(ids, kSize, [&](uint32_t id, MutableBytes out) {
    std::copy_n(Symbol(encoder, id, kSize).begin(), kSize, out.begin());
  });
  Bytes received = Damaged(block, kSize, missing);
  const bool decoded = RaptorQDecode(received, kSize, missing, repair.symbols);
  const std::string name = fmt::format("K={} with {} missing", k, missing.size());
  Require(decoded == entry.at("decodable").get<bool>(),
          fmt::format("{}: decoding returned {}", name, decoded));
  Require(received == (decoded ? block : Damaged(block, kSize, missing)), name + ": wrong bytes");
}

void CheckFile(const char* path) {
  std::ifstream file(path);
  Require(file.is_open(), "cannot open the file");
  const json vectors = json::parse(file);
  const json& encodings = vectors.at("encode_vectors");
  const json& decodings = vectors.at("decode_vectors");
  Require(!encodings.empty() && !decodings.empty(), "a list of vectors is empty");
  for (const json& entry : encodings) CheckEncoding(entry);
  CheckEveryKPrime(vectors.at("all_k_prime"));
  for (const json& entry : decodings) CheckDecoding(entry);
  fmt::print("{} encodings, {} of the {} values of K' and {} decodings match\n", encodings.size(),
             vectors.at("all_k_prime").at("repair_hex").size(), raptorq::kParameterTable.size(),
             decodings.size());
}

}  // namespace
}  // namespace pgdiode

int main() {
  const char* path = std::getenv("RAPTORQ_VECTORS");  // NOLINT(concurrency-mt-unsafe): there is one thread.
  if (path == nullptr) {
    fmt::print("No vectors to check. Set RAPTORQ_VECTORS to a file of them.\n");
    return 77;
  }
  try {
    pgdiode::CheckFile(path);
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", path, error.what());
    return 1;
  }
}
