#include <gmock/gmock.h>

#include <csetjmp>

#include "lake/parquet/file_reader.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/parquet_sample.h"

namespace pgdiode::parquet {
namespace {

using testing::HasSubstr;
using Table = std::vector<std::vector<Value>>;

constexpr const char* kPath = "/sample";

class ParquetTest : public testing::Test {
 protected:
  // Whether the file has just these fields and rows.
  Result<bool> Holds(const std::vector<Field>& fields, const Table& rows) {
    FileReader reader = TRY(FileReader::Open(disk, kPath));
    bool same = std::ranges::equal(reader.footer().fields, fields) && reader.footer().rows == rows.size();
    auto expected = rows.begin();
    for (size_t group = 0; same && group < reader.footer().groups; ++group) {
      const std::vector<Column> columns = TRY(reader.ReadGroup(group));
      for (size_t row = 0; row < columns[0].present.size(); ++row, ++expected) {
        for (size_t i = 0; i < columns.size(); ++i) same = same && columns[i][row] == (*expected)[i];
      }
    }
    return same;
  }

  // Writes a file of one column, and checks that it reads back.
  FileReader WriteColumn(Type type, const std::vector<Value>& values, WriterOptions options = {}) {
    CHECK(disk.Remove(kPath));
    const auto file = disk.Open(kPath, Disk::Mode::kWrite).value();
    const std::vector<Field> fields = {{"c", 1, type}};
    Writer writer(*file, fields, options);
    Table rows;
    for (const Value& value : values) CHECK(writer.AddRow(rows.emplace_back(1, value)));
    CHECK(writer.Finish());
    EXPECT_EQ(Holds(fields, rows), true);
    return FileReader::Open(disk, kPath).value();
  }

  MemoryDisk disk;
};

TEST_F(ParquetTest, RandomTablesReadBackExactly) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const Sample sample(seed, seed < 140 ? seed : random() % 3000, {1 + random() % 2000, seed % 5 == 0});
    ASSERT_TRUE(disk.Remove(kPath) && sample.Write(disk, kPath));
    ASSERT_EQ(Holds(sample.fields, sample.rows), true) << "seed " << seed;
  }
}

TEST_F(ParquetTest, TheLargestGroupReadsBack) {
  const Sample sample(7, kMaxGroupRows + 1, {kMaxGroupRows});
  ASSERT_TRUE(sample.Write(disk, kPath));
  EXPECT_EQ(Holds(sample.fields, sample.rows), true);
}

TEST_F(ParquetTest, EveryFlippedBitIsNoticed) {
  const Sample sample(3, 24, {.group_rows = 20});
  ASSERT_TRUE(sample.Write(disk, kPath));
  const std::string sound = disk.ReadFile(kPath).value();
  const auto file = disk.Open(kPath, Disk::Mode::kWrite).value();
  for (size_t offset = 0; offset < sound.size(); ++offset) {
    for (int bit = 0; bit < 8; ++bit) {
      ASSERT_TRUE(file->Write(offset, Bytes{static_cast<uint8_t>(sound[offset] ^ 1 << bit)}));
      const Result<bool> read = Holds(sample.fields, sample.rows);
      ASSERT_TRUE(!read && read.error().code == kDamaged) << "bit " << bit << " of byte " << offset;
    }
    ASSERT_TRUE(file->Write(offset, AsBytes(sound).subspan(offset, 1)));
  }
  EXPECT_EQ(Holds(sample.fields, sample.rows), true);
}

TEST_F(ParquetTest, AFileThatIsCutShortIsRefused) {
  ASSERT_TRUE(Sample(3, 10).Write(disk, kPath));
  const std::string sound = disk.ReadFile(kPath).value();
  for (size_t size = 0; size < sound.size(); ++size) {
    ASSERT_TRUE(disk.ReplaceFile(kPath, sound.substr(0, size)));
    const auto reader = FileReader::Open(disk, kPath);
    ASSERT_FALSE(reader) << size;
    ASSERT_THAT(reader.error().message, HasSubstr("/sample is damaged at its"));
  }
}

TEST_F(ParquetTest, NoChunkIsSkippedForAValueThatItHolds) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const Sample sample(seed, 400, {.group_rows = 50});
    ASSERT_TRUE(disk.Remove(kPath) && sample.Write(disk, kPath));
    const FileReader reader = FileReader::Open(disk, kPath).value();
    for (size_t row = 0; row < sample.rows.size(); ++row) {
      for (size_t i = 0; i < sample.fields.size(); ++i) {
        const Chunk& chunk = reader.footer().Group(row / 50)[i];
        const auto& [present, number, bytes] = sample.rows[row][i];
        const bool held =
            IsNumber(sample.fields[i].type) ? chunk.MayHold(number, number) : chunk.MayHold(bytes, bytes);
        ASSERT_TRUE(present ? held : chunk.nulls > 0) << "seed " << seed << ", " << sample.fields[i].name;
      }
    }
  }
}

TEST_F(ParquetTest, ChunksAreSkippedByTime) {
  const FileReader reader =
      WriteColumn(Type::kTimestampTz, {Value::Of(20), Value::Of(-10), {}, {}}, {.group_rows = 2});
  const Chunk& chunk = reader.footer().chunks[0];
  EXPECT_TRUE(chunk.MayHold(20, 30) && chunk.MayHold(-20, -10) && chunk.MayHold(0, 0));
  EXPECT_FALSE(chunk.MayHold(21, 30) || chunk.MayHold(-20, -11));
  EXPECT_FALSE(reader.footer().chunks[1].MayHold(INT64_MIN, INT64_MAX));
}

TEST_F(ParquetTest, ChunksAreSkippedByTextKeysInTheOrderOfUnsignedBytes) {
  const std::string long_key(300, 'x');
  const FileReader reader = WriteColumn(
      Type::kText, {Value::Of("\u00e9"), Value::Of("pump"), Value::Of(long_key)}, {.group_rows = 2});
  const Chunk& chunk = reader.footer().chunks[0];
  EXPECT_TRUE(chunk.MayHold("valve", "valve"));
  EXPECT_FALSE(chunk.MayHold("pum", "pum") || chunk.MayHold("\u00ea", "\u00ea"));
  EXPECT_TRUE(reader.footer().chunks[1].MayHold("a", "a")) << "a long value leaves its chunk without bounds";
}

TEST_F(ParquetTest, EachChunkGetsItsSmallestEncoding) {
  std::mt19937_64 random(1);
  const Owned<ZSTD_CCtx, ZSTD_freeCCtx> zstd(ZSTD_createCCtx());
  const auto chosen = [&](Type type, bool basic_encodings, const auto& next) {
    ChunkEncoder encoder(type);
    for (int64_t row = 0; row < 4000; ++row) encoder.Add(Value::Of(next(row)));
    return encoder.Encode(zstd.get(), basic_encodings).encoding;
  };
  const auto times = [&](int64_t row) { return row * 1000 + static_cast<int64_t>(random() % 100); };
  const auto noise = [&](int64_t) {
    return std::bit_cast<int64_t>(std::normal_distribution(50.0, 0.1)(random));
  };
  const auto states = [&](int64_t) { return static_cast<int64_t>(random() % 50 * 0x9e3779b97f4a7c15); };
  const auto names = [&](int64_t) {
    return std::array{"north pump", "valve", "breaker 7", "feeder"}[random() % 4];
  };
  EXPECT_EQ(chosen(Type::kTimestampTz, false, times), Encoding::kDelta);
  EXPECT_EQ(chosen(Type::kDouble, false, noise), Encoding::kSplit);
  EXPECT_EQ(chosen(Type::kDouble, false, states), Encoding::kDictionary);
  EXPECT_EQ(chosen(Type::kText, false, names), Encoding::kDictionary);
  EXPECT_EQ(chosen(Type::kTimestampTz, true, times), Encoding::kPlain);
  EXPECT_EQ(chosen(Type::kDouble, true, noise), Encoding::kPlain);
}

TEST_F(ParquetTest, LargeValuesEndAGroupEarly) {
  const std::string waveform(Writer::kGroupBytes / 2, 'w');
  EXPECT_EQ(WriteColumn(Type::kBytes, std::vector(3, Value::Of(waveform))).footer().groups, 2);
}

TEST_F(ParquetTest, AValueOverTheLimitIsRefused) {
  const auto file = disk.Open(kPath, Disk::Mode::kWrite).value();
  const std::string huge(kMaxValueBytes + 1, 'w');
  const Result<> added = Writer(*file, {{"samples", 1, Type::kBytes}}).AddRow(std::array{Value::Of(huge)});
  ASSERT_FALSE(added);
  EXPECT_EQ(added.error().message,
            "a value of column \"samples\" has 134217729 bytes, and the limit is 134217728");
}

TEST_F(ParquetTest, AFullDiskIsReported) {
  disk.SetFaults({.capacity = 8192});
  const Result<> written = Sample(1, 3000).Write(disk, kPath);
  ASSERT_FALSE(written);
  EXPECT_EQ(written.error().code, kDiskFull);
}

// Memory that runs out, by giving null or by leaving as PostgreSQL's allocator does.
struct FailingMemory {
  static void* Allocate(void* context, size_t bytes) {
    auto& self = *static_cast<FailingMemory*>(context);
    if (self.calls_left-- > 0) return self.arena.Allocate(bytes).data();
    if (self.jumps) std::longjmp(self.target, 1);
    return nullptr;
  }

  bool DecodeAll(std::string_view file, ZSTD_DCtx* zstd) {
    Footer footer;
    const size_t tail_bytes = TailBytes(file.substr(file.size() - kEndBytes), file.size());
    if (!DecodeFooter(file.substr(file.size() - tail_bytes), file.size(), {Allocate, this}, footer))
      return false;
    for (size_t i = 0; i < footer.fields.size(); ++i) {
      const Chunk& chunk = footer.chunks[i];
      Column column;
      if (!DecodeChunk(file.substr(chunk.offset, chunk.bytes), chunk, footer.fields[i].type, zstd,
                       {Allocate, this}, column))
        return false;
    }
    return true;
  }

  bool Decodes(const std::string& file, ZSTD_DCtx* zstd) {
    if (setjmp(target) != 0) return false;
    return DecodeAll(file, zstd);
  }

  int calls_left;
  bool jumps;
  Arena arena;
  std::jmp_buf target;
};

TEST_F(ParquetTest, AnyAllocationMayFailOrJump) {
  ASSERT_TRUE(Sample(3, 200).Write(disk, kPath));
  const std::string file = disk.ReadFile(kPath).value();
  const Owned<ZSTD_DCtx, ZSTD_freeDCtx> zstd(ZSTD_createDCtx());
  FailingMemory ample{1000};
  ASSERT_TRUE(ample.Decodes(file, zstd.get()));
  const int needed = 1000 - ample.calls_left;
  for (const bool jumps : {false, true}) {
    for (int calls = 0; calls <= needed; ++calls)
      EXPECT_EQ((FailingMemory{calls, jumps}.Decodes(file, zstd.get())), calls == needed) << calls;
  }
}

}  // namespace
}  // namespace pgdiode::parquet
