// parquet_bench [ROWS [TAGS [READINGS_A_SECOND]]]: bytes for each reading, and rows for each second of
// processor time, on the lab's load. The rows are sorted by tag and time, as a slice's are.
#include <ctime>

#include "lake/parquet/file_reader.h"
#include "lake/parquet/writer.h"
#include "tests/fakes/memory_disk.h"
#include "tools/load/sensors.h"

using namespace pgdiode;
using namespace pgdiode::parquet;

namespace {

using Numbers = std::array<int64_t, 4>;

std::vector<Numbers> Readings(size_t count, int tags, int rate) {
  const int64_t step_us = std::max(1'000'000 / rate, 1);
  load::Sensors sensors(tags, 1, 0);
  std::mt19937 random(1);
  std::vector<Numbers> rows;
  for (int64_t time = 1'800'000'000'000'000; rows.size() < count; time += step_us) {
    const load::Reading reading = sensors.Next();
    rows.push_back({reading.tag, time + static_cast<int64_t>(random() % step_us),
                    std::bit_cast<int64_t>(reading.value), reading.quality});
  }
  std::ranges::sort(rows);
  return rows;
}

double ProcessorSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Result<> Measure(const std::vector<Numbers>& rows, WriterOptions options) {
  MemoryDisk disk;
  const auto file = TRY(disk.Open("/readings", Disk::Mode::kWrite));
  const double start = ProcessorSeconds();
  Writer writer(*file,
                {{"tag", 1, Type::kInt32},
                 {"ts", 2, Type::kTimestampTz},
                 {"value", 3, Type::kDouble},
                 {"quality", 4, Type::kInt16}},
                options);
  for (const Numbers& row : rows)
    TRY(writer.AddRow(
        std::array{Value::Of(row[0]), Value::Of(row[1]), Value::Of(row[2]), Value::Of(row[3])}));
  TRY(writer.Finish());
  const double written = ProcessorSeconds();

  FileReader reader = TRY(FileReader::Open(disk, "/readings"));
  auto expected = rows.begin();
  for (size_t group = 0; group < reader.footer().groups; ++group) {
    const std::vector<Column> columns = TRY(reader.ReadGroup(group));
    for (size_t row = 0; row < columns[0].present.size(); ++row, ++expected) {
      for (size_t i = 0; i < columns.size(); ++i) CHECK(columns[i].numbers[row] == (*expected)[i]);
    }
  }
  CHECK(expected == rows.end());
  const auto count = static_cast<double>(rows.size());
  fmt::print(
      "groups of {:5}, {:5} encodings: {:.2f} bytes a reading, {:.1f} M rows/s written, {:.1f} M rows/s "
      "read\n",
      options.group_rows, options.basic_encodings ? "basic" : "all",
      static_cast<double>(TRY(file->Size())) / count, count / (written - start) / 1e6,
      count / (ProcessorSeconds() - written) / 1e6);
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  const auto argument = [&](int index, int otherwise) {
    return index < argc ? std::stoi(argv[index]) : otherwise;
  };
  const std::vector<Numbers> rows = Readings(argument(1, 8'900'000), argument(2, 20'000), argument(3, 7'400));
  for (const WriterOptions& options : {WriterOptions{}, {.basic_encodings = true}, {.group_rows = 4096}})
    CHECK(Measure(rows, options));
}
