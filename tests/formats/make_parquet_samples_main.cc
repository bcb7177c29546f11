// make_parquet_samples DIRECTORY: writes random Parquet files for other programs to read.
// Beside each is a JSON file with what went in: numbers as they are stored, and bytes in hexadecimal.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tests/fixtures/parquet_sample.h"

using namespace pgdiode;
using namespace pgdiode::parquet;

namespace {

nlohmann::json Describe(const Sample& sample) {
  nlohmann::json columns;
  for (size_t i = 0; i < sample.fields.size(); ++i) {
    const Field& field = sample.fields[i];
    nlohmann::json values = nlohmann::json::array();
    for (const std::vector<Value>& row : sample.rows) {
      if (!row[i].present) {
        values.push_back(nullptr);
      } else if (IsNumber(field.type)) {
        values.push_back(row[i].number);
      } else {
        values.push_back(fmt::format("{:02x}", fmt::join(AsBytes(row[i].bytes), "")));
      }
    }
    columns.push_back(
        {{"name", field.name}, {"attnum", field.attnum}, {"scale", field.scale}, {"values", values}});
  }
  return columns;
}

Result<> WriteSamples(const Path& directory) {
  constexpr std::array<size_t, 10> kRows = {0, 1, 2, 33, 129, 130, 1000, 1500, 2500, 3000};
  for (size_t seed = 0; seed <= 40; ++seed) {
    const WriterOptions options{seed % 3 == 0 ? 150 : kMaxGroupRows, /*basic_encodings=*/seed % 7 == 6};
    const Sample sample(seed, seed == 40 ? kMaxGroupRows + 1 : kRows[seed % kRows.size()], options);
    TRY(sample.Write(RealDisk(), directory / fmt::format("{}.parquet", seed)));
    TRY(RealDisk().ReplaceFile(directory / fmt::format("{}.json", seed), Describe(sample).dump()));
  }
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  const Result<> written = argc == 2 ? WriteSamples(argv[1]) : Fail("usage: make_parquet_samples DIRECTORY");
  if (!written) fmt::print(stderr, "{}\n", written.error().Text());
  return written ? 0 : 1;
}
