// Compares PackWal() with zstd alone, on one thread, and checks every byte.
//
// Usage: packing_bench KIB,... FILE...    For frames of each size. Each FILE is one or more whole WAL
// segments, end to end.
#include <fmt/core.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "codec/packing/flat_wal.h"
#include "codec/packing/pack_wal.h"
#include "pgformat/record_scanner.h"

namespace pgdiode {
namespace {

using packing::Field;

struct Frame {
  Lsn start;
  ByteView wal;
};

// As the sender does: at the last record end that fits, or else at a page boundary.
Result<std::vector<Frame>> Cut(const WalLayout& layout, ByteView file, size_t target) {
  std::vector<Frame> frames;
  for (; !file.empty(); file = file.subspan(layout.segment_bytes)) {
    const auto first = Field<PageHeader>(file, 0).address;
    const Lsn last = first + layout.segment_bytes;
    std::vector<Lsn> ends{first};
    TRY(RecordScanner(layout, first).Feed(file.first(layout.segment_bytes), [&](const WalRecord& record) {
      ends.push_back(record.end);
    }));
    for (Lsn start = first, end = 0; start < last; start = end) {
      end = *std::prev(std::upper_bound(ends.begin(), ends.end(), start + target));
      if (end <= start) {
        const auto next = std::upper_bound(ends.begin(), ends.end(), start);
        const Lsn limit = start + std::max<size_t>(target, 2 * layout.page_bytes);
        end = std::min(next == ends.end() ? last : *next, limit - limit % layout.page_bytes);
      }
      frames.push_back({start, file.subspan(start - first, end - start)});
    }
  }
  return frames;
}

double CpuSeconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

struct Figures {
  std::vector<Bytes> packed;
  double ratio = 0;
  double pack_mb_s = 0;
  double unpack_mb_s = 0;
};

// Speeds are the best of three passes.
template <typename Pack>
Figures Measure(const std::vector<Frame>& frames, double bytes, Pack pack) {
  Figures figures{std::vector<Bytes>(frames.size())};
  for (int pass = 0; pass < 3; ++pass) {
    const double began = CpuSeconds();
    for (size_t i = 0; i < frames.size(); ++i) figures.packed[i] = pack(frames[i]);
    const double packed = CpuSeconds();
    for (size_t i = 0; i < frames.size(); ++i) {
      CHECK(UnpackWal(figures.packed[i], frames[i].start, frames[i].wal.size()).has_value());
    }
    figures.unpack_mb_s = std::max(figures.unpack_mb_s, bytes / 1e6 / (CpuSeconds() - packed));
    figures.pack_mb_s = std::max(figures.pack_mb_s, bytes / 1e6 / (packed - began));
  }
  double total = 0;
  for (size_t i = 0; i < frames.size(); ++i) {
    CHECK(AsText(*UnpackWal(figures.packed[i], frames[i].start, frames[i].wal.size())) ==
          AsText(frames[i].wal));
    total += static_cast<double>(figures.packed[i].size());
  }
  figures.ratio = bytes / total;
  return figures;
}

Result<> Compare(const std::filesystem::path& path, const std::vector<size_t>& sizes_kib) {
  std::ifstream in(path, std::ios::binary);
  if (!in) return FailErrno("cannot open it");
  const Bytes file(std::istreambuf_iterator<char>(in), {});
  const WalLayout layout = Field<PageHeader>(file, 0).layout;
  if (layout.segment_bytes == 0 || file.size() % layout.segment_bytes != 0) {
    return Fail("it is not whole WAL segments");
  }
  const auto bytes = static_cast<double>(file.size());
  for (const size_t kib : sizes_kib) {
    const std::vector<Frame> frames = TRY(Cut(layout, file, kib << 10));
    const Figures plain = Measure(frames, bytes, [](const Frame& f) { return PackPlain(f.wal); });
    const Figures quick =
        Measure(frames, bytes, [&](const Frame& f) { return PackWal(layout, f.start, f.wal); });
    const Figures hard = Measure(
        frames, bytes, [&](const Frame& f) { return PackWal(layout, f.start, f.wal, Effort::kHard); });
    double worst = 0;
    for (size_t i = 0; i < frames.size(); ++i) {
      worst = std::max(
          worst, static_cast<double>(quick.packed[i].size()) / static_cast<double>(plain.packed[i].size()));
    }
    fmt::print("{:<24} {:>5}", path.filename().string(), kib);
    for (const Figures* figures : {&plain, &quick, &hard}) {
      fmt::print(" | {:>6.2f} {:>5.0f} {:>6.0f}", figures->ratio, figures->pack_mb_s, figures->unpack_mb_s);
    }
    fmt::print(" | {:.2f}\n", worst);
  }
  return {};
}

}  // namespace
}  // namespace pgdiode

int main(int argc, char** argv) {
  if (argc < 3) {
    fmt::print(stderr, "usage: packing_bench KIB,... FILE...\n");
    return 2;
  }
  std::vector<size_t> sizes_kib;
  std::istringstream list(argv[1]);
  for (size_t kib = 0; list >> kib; list.ignore()) sizes_kib.push_back(kib);
  fmt::print("{:<24} frame | {:<19} | {:<19} | {:<19} | worst frame,\n", "", "zstd alone", "quick", "hard");
  fmt::print("{0:<24}   KiB | {1} | {1} | {1} | against zstd\n", "speeds in MB/s", " ratio  pack unpack");
  for (int i = 2; i < argc; ++i) {
    if (const auto done = pgdiode::Compare(argv[i], sizes_kib); !done) {
      fmt::print(stderr, "{}: {}\n", argv[i], done.error().Text());
      return 1;
    }
  }
}
