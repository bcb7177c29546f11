#include "codec/packing/pack_wal.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <cmath>
#include <fstream>
#include <random>

#include "codec/packing/flat_wal.h"
#include "pgformat/record_scanner.h"
#include "tests/fakes/wal_history.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using testing::AssertionFailure;
using testing::AssertionResult;
using testing::HasSubstr;

// PackWal() would hide a mistake by falling back on zstd alone, so this goes beneath it too.
AssertionResult Survives(const WalLayout& layout, Lsn start, ByteView wal) {
  for (const Result<Bytes>& packed : {PackAsTables(layout, start, wal),
                                      PackAsTables(layout, start, wal, Effort::kHard),
                                      {PackWal(layout, start, wal)},
                                      {PackWal(layout, start, wal, Effort::kHard)}}) {
    if (!packed) return AssertionFailure() << packed.error().message;
    const Result<Bytes> again = UnpackWal(*packed, start, wal.size());
    if (!again) return AssertionFailure() << again.error().message;
    if (AsText(*again) != AsText(wal)) return AssertionFailure() << wal.size() << " bytes at " << start;
  }
  return testing::AssertionSuccess();
}

Bytes Noise(std::mt19937_64& random, size_t size) {
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = random();
  return bytes;
}

// Records of a few lengths, whose columns stay, count up or down, or are noise.
WalHistory Columnar(std::mt19937_64& random, const WalLayout& layout, size_t records) {
  std::vector<Bytes> rows(1 + random() % 4);
  for (Bytes& row : rows) row = Noise(random, random() % 300);
  WalHistory history(layout);
  while (records-- > 0) {
    Bytes& row = rows[random() % rows.size()];
    for (size_t at = row.size() % 8; at < row.size(); at += 8) {
      const uint64_t step = at % 3 == 0 ? random() % 2000 - 700 : random() >> (at % 64);
      const uint64_t value = packing::Field<uint64_t>(row, at) + (at % 5 == 0 ? 0 : step);
      std::memcpy(&row[at], &value, sizeof value);
    }
    history.Append(WalHistory::kHeap, row);
    if (random() % 500 == 0) history.SwitchSegment();
    if (random() % 500 == 0) history.AppendUnfinished(Noise(random, layout.page_bytes));
  }
  return history;
}

TEST(PackWal, AnyBytesSurviveAtAnyPosition) {
  EXPECT_TRUE(rc::check([](const Bytes& bytes, Lsn start, uint8_t page) {
    RC_ASSERT(Survives({.page_bytes = 25U + page}, start, bytes));
  }));
}

TEST(PackWal, EveryCutOfSmallPagesSurvives) {
  std::mt19937_64 random(1);
  const WalLayout layout{.segment_bytes = 256, .page_bytes = 64};
  WalHistory history(layout);
  while (history.end() < 3 * layout.segment_bytes)
    history.Append(WalHistory::kHeap, Noise(random, random() % 9));
  for (Lsn start = history.begin(); start < history.begin() + 80; ++start) {
    for (Lsn end = start; end <= history.end(); end += 7) {
      ASSERT_TRUE(Survives(layout, start, history.Read(start, end)));
    }
  }
}

TEST(PackWal, DamagedRecordsSurvive) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 300; ++round) {
    const WalLayout layout{.segment_bytes = 1 << 16, .page_bytes = 64U << random() % 8};
    const WalHistory history = Columnar(random, layout, 1 + random() % 600);
    const Lsn start = history.RecordEnd(history.begin() + random() % 1000);
    const ByteView sound = history.Read(start, history.end());
    Bytes wal(sound.begin(), sound.end());
    for (size_t flips = random() % 8; flips > 0 && !wal.empty(); --flips)
      wal[random() % wal.size()] = random();
    ASSERT_TRUE(Survives(layout, start, wal)) << round;
  }
}

TEST(PackWal, AnImpossibleLayoutIsPackedPlain) {
  const Bytes wal(1000, 7);
  EXPECT_EQ(PackWal({.page_bytes = 0}, 0, wal), PackPlain(wal));
}

TEST(PackWal, NoiseZerosAndTinyFramesCostNoMoreThanWithZstdAlone) {
  std::mt19937_64 random(3);
  for (const size_t size : {0, 40, 3000, 100'000, 1 << 20}) {
    for (const Bytes& wal : {Noise(random, size), Bytes(size)}) {
      EXPECT_TRUE(Survives({}, 0, wal));
      EXPECT_LE(PackWal({}, 0, wal).size(), PackPlain(wal).size()) << size;
    }
  }
}

// Columns are at their worst on rows drawn from a list, which zstd alone finds again.
TEST(PackWal, RepeatedRowsCostLittleMoreThanWithZstdAlone) {
  std::mt19937_64 random(4);
  for (const size_t distinct : {10, 100, 300, 1000, 3000}) {
    std::vector<Bytes> rows(distinct);
    for (Bytes& row : rows) row = Noise(random, 120);
    WalHistory history({});
    for (int i = 0; i < 3000; ++i) history.Append(WalHistory::kHeap, rows[random() % distinct]);
    const ByteView wal = history.Read(history.begin(), history.end());
    EXPECT_LE(PackWal({}, history.begin(), wal).size(), PackPlain(wal).size() * 11 / 10) << distinct;
  }
}

// 1,000 rows of 320 bytes, in which `fill` writes each four.
WalHistory WideRows(const auto& fill) {
  WalHistory history({});
  Bytes row(320);
  for (int i = 0; i < 1000; ++i) {
    for (size_t at = 0; at < row.size(); at += 4) packing::Store(&row[at], fill(at / 4));
    history.Append(WalHistory::kHeap, row);
  }
  return history;
}

double Ratio(const WalHistory& history, Effort effort) {
  const ByteView wal = history.Read(history.begin(), history.end());
  EXPECT_TRUE(Survives({}, history.begin(), wal));
  return static_cast<double>(wal.size()) /
         static_cast<double>(PackWal({}, history.begin(), wal, effort).size());
}

TEST(PackWal, WideRowsOfNumbersGoInColumns) {
  std::mt19937_64 random(6);
  const auto near_its_level = [&](uint32_t column) -> uint32_t {
    return column * 0x01234500 + random() % 200;
  };
  EXPECT_GT(Ratio(WideRows(near_its_level), Effort::kQuick), 4);
}

TEST(PackWal, ADecimalCostsLittleMoreThanItsDigits) {
  std::mt19937_64 random(7);
  const WalHistory history = WideRows([&](int column) -> float {
    return static_cast<float>((column * 1300 - 5000 + static_cast<int>(random() % 200)) / 100.0);
  });
  EXPECT_LT(Ratio(history, Effort::kQuick), 3.5);
  EXPECT_GT(Ratio(history, Effort::kHard), 4);
}

TEST(PackWal, FloatsThatAreNoDecimalsSurvive) {
  std::mt19937_64 random(8);
  constexpr std::array<float, 6> kOdd{-0.0F, NAN, INFINITY, 1e-40F, 3e38F, 1.0F / 3};
  Ratio(WideRows([&](int) -> float {
          return random() % 999 == 0 ? kOdd[random() % 6] : static_cast<float>(random() % 50) / 10;
        }),
        Effort::kHard);
}

Result<Bytes> UnpackPayload(const Bytes& payload, size_t size) {
  Bytes packed = PackPlain(payload);
  packed[0] = 1;
  return UnpackWal(packed, 8, size);
}

// The example in docs/internals/wal-packing.md.
Bytes Example() {
  return {0,    0,    0x20, 0,    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  // Framing.
          1,    3,    4,    1,    1, 0, 1, 2, 1, 1,                    // Plan.
          0xEE,                                                        // Loose bytes.
          0xFE, 0x01, 0x07, 0x09, 2, 3, 0, 1,                          // First row, and predictors.
          0,    3,    0xFD, 0,    0, 0, 9, 5, 6};                      // Columns.
}

TEST(UnpackWal, ReadsTheDocumentedExample) {
  EXPECT_EQ(UnpackPayload(Example(), 13).value(), (Bytes{0xFE, 1, 7, 9, 0x01, 2, 7, 5, 0xEE, 0xFE, 1, 7, 6}));
}

TEST(UnpackWal, NamesWhatIsMalformed) {
  const auto with = [](size_t at, uint8_t value) {
    Bytes payload = Example();
    payload.resize(std::max(payload.size(), at + 1));
    payload[at] = value;
    const Result<Bytes> wal = UnpackPayload(payload, 13);
    return wal ? "no error" : wal.error().message;
  };
  EXPECT_EQ(with(2, 0), "the packed WAL at 0/8 is malformed: its pages have 0 bytes");
  EXPECT_THAT(with(17, 100), HasSubstr("its plan is cut short"));
  EXPECT_THAT(with(18, 0), HasSubstr("a table has 1 lanes of width 0"));
  EXPECT_THAT(with(19, 100), HasSubstr("a table has 100 lanes of width 4"));
  EXPECT_THAT(with(19, 2), HasSubstr("a lane is empty"));
  EXPECT_THAT(with(20, 2), HasSubstr("there is no lane 2"));
  EXPECT_THAT(with(23, 3), HasSubstr("its runs do not add up to 13 bytes"));
  EXPECT_THAT(with(31, 4), HasSubstr("a table is malformed"));
  EXPECT_THAT(with(44, 0), HasSubstr("bytes follow its last table"));
  EXPECT_THAT(UnpackWal({}, 0, 1).error().message, HasSubstr("it is empty"));
  EXPECT_THAT(UnpackWal(Bytes{2}, 0, 1).error().message, HasSubstr("its sizes are impossible"));
  EXPECT_THAT(UnpackWal(Bytes{3}, 0, 1).error().message, HasSubstr("method 3 is unknown"));
  EXPECT_THAT(UnpackWal(PackPlain(Bytes(5)), 0, 6).error().message, HasSubstr("it holds 5 bytes, not 6"));
  EXPECT_THAT(UnpackWal(PackPlain(Bytes(5)), 0, 4).error().message, HasSubstr("too small"));
  EXPECT_THAT(UnpackPayload(Bytes(1 << 20), 13).error().message, HasSubstr("too small"));
}

TEST(UnpackWal, RejectsEveryTruncation) {
  for (Bytes payload = Example(); !payload.empty();) {
    payload.pop_back();
    EXPECT_FALSE(UnpackPayload(payload, 13)) << payload.size();
  }
}

// Set PGDIODE_PG_BIN to try another version.
class RealWal : public testing::TestWithParam<bool> {};

TEST_P(RealWal, SurvivesAndShrinks) {
  const bool compressed = GetParam();
  const PostgresServer server(
      {.settings = {{"wal_compression", compressed ? "on" : "off"}, {"wal_keep_size", "1GB"}}});
  server.Sql("CREATE TABLE t (tag int, ts bigint, value float8); CREATE INDEX ON t (tag, ts)");
  server.Sql("SELECT pg_switch_wal()");
  for (int round = 0; round < 2; ++round) {
    server.Sql(
        fmt::format("INSERT INTO t SELECT g * 7 % 50, {} + g * 9, g % 13 FROM generate_series(1, 9000) g",
                    round * 100'000));
    server.Sql("CHECKPOINT");
  }
  server.Sql("COPY t FROM PROGRAM 'seq 9000 | sed s/.*/1,\\&,2/' (FORMAT csv); CREATE INDEX ON t (ts)");
  server.Sql("CREATE TABLE notes AS SELECT repeat(md5(g::text), g % 20) FROM generate_series(1, 500) g");
  server.Sql("DELETE FROM t WHERE tag = 3");
  server.Sql("VACUUM t");
  const Lsn last = ParseLsn(server.Sql("SELECT pg_switch_wal()")).value();

  WalLayout layout;
  const Lsn first = layout.SegmentStart(last);
  std::ifstream file(server.data_directory() / "pg_wal" / layout.FileName(1, first), std::ios::binary);
  Bytes segment(last - first + (100 << 10));
  ASSERT_TRUE(file.read(reinterpret_cast<char*>(segment.data()), std::ssize(segment)));
  ASSERT_GT(segment.size(), 3 << 20);
  layout.system_id = packing::Field<uint64_t>(segment, 24);

  // Frames that end at records, and then at pages.
  std::vector<Lsn> record_ends;
  ASSERT_TRUE(RecordScanner(layout, first).Feed(segment, [&](const WalRecord& record) {
    if (record.end >= first + (record_ends.size() + 1) * 300'000) record_ends.push_back(record.end);
  }));
  std::vector<Lsn> page_ends;
  for (size_t at = 0; at < segment.size(); at += 37 * layout.page_bytes) page_ends.push_back(first + at);
  for (std::vector<Lsn> ends : {record_ends, page_ends}) {
    ends.push_back(first + segment.size());
    size_t packed = 0;
    size_t hard = 0;
    size_t plain = 0;
    Lsn start = first;
    for (const Lsn end : ends) {
      const ByteView wal = ByteView(segment).subspan(start - first, end - start);
      ASSERT_TRUE(Survives(layout, start, wal));
      packed += PackWal(layout, start, wal).size();
      hard += PackWal(layout, start, wal, Effort::kHard).size();
      plain += PackPlain(wal).size();
      start = end;
    }
    EXPECT_LT(packed, plain * 2 / 3);
    EXPECT_LT(hard, packed);
  }

  std::mt19937_64 random(5);
  for (int round = 0; round < 200; ++round) {
    const size_t at = random() % (segment.size() / layout.page_bytes - 4) * layout.page_bytes;
    Bytes wal(&segment[at], &segment[at + 1 + random() % (4 * layout.page_bytes)]);
    for (size_t flips = random() % 20; flips > 0; --flips) wal[random() % wal.size()] = random();
    ASSERT_TRUE(Survives(layout, first + at, wal));

    Bytes damaged = PackAsTables(layout, first + at, wal, Effort::kHard).value();
    damaged[random() % damaged.size()] = random();
    const Result<Bytes> other = UnpackWal(damaged, first + at, wal.size());
    ASSERT_TRUE(!other || other->size() == wal.size());
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutCompressedImages, RealWal, testing::Bool());

}  // namespace
}  // namespace pgdiode
