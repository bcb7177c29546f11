// page_map_bench PGDATA FILES FILE_MB: adds that many sparse files to a stopped mirror's database, and gives
// the time and memory of all that the page map does with them. scripts/bench-page-map runs it.
#include <fstream>
#include <random>

#include "pagestore/control_file.h"
#include "pagestore/copy_sums.h"
#include "pagestore/page_map_file.h"
#include "pagestore/page_map_publisher.h"
#include "pagestore/take_in.h"

namespace pgdiode {
namespace {

struct Database {
  Path pgdata;
  uint32_t files = 0;
  uint32_t file_pages = 0;
};

std::string PathOf(uint32_t file) { return fmt::format("base/1/{}", 100'000'000 + file); }

// The memory is the most that has been resident since the last call, shared memory included.
void Report(std::string_view step, Instant began) {
  std::ifstream status("/proc/self/status");
  uint64_t kilobytes = 0;
  for (std::string word; status >> word && word != "VmHWM:";) {
  }
  status >> kilobytes;
  fmt::print("{:<58}{:8.3f} s{:6} MB\n", step, Seconds(Now() - began), kilobytes / 1024);
  std::ofstream("/proc/self/clear_refs") << 5;
}

Result<> FirstCopy(const Database& database) {
  const Instant began = Now();
  const Path sums_path = database.pgdata.parent_path() / "sums";
  SumsFile sums = TRY(SumsFile::Open(sums_path));
  KnownTags known;
  TRY(known.SpillTo(database.pgdata.parent_path()));
  CopyPiece piece{.file_bytes = uint64_t{database.file_pages} * kPageBytes,
                  .bytes = Bytes(CopyPiece::kBytes)};
  for (uint32_t file = 0; file < database.files; ++file) {
    piece.path = PathOf(file);
    TRY(RealDisk().Open(database.pgdata / piece.path, Disk::Mode::kWrite));
    resize_file(database.pgdata / piece.path, piece.file_bytes);
    CopySums of_file;
    for (piece.index = 0; piece.offset() < piece.file_bytes; ++piece.index) {
      of_file.pieces.Set(piece.path, piece.index, 1);
      known.Note(piece, {});
    }
    TRY(sums.Append(of_file));
  }
  sums = TRY(SumsFile::Open(sums_path));
  const OnBytes ignore = [](uint64_t, uint64_t) {};
  TRY(TakeIn(database.pgdata, ignore, {}, std::move(known)));
  Report("a first copy's sums and tags, and its page map", began);
  return RealDisk().Remove(sums_path);
}

// The conversion of a pgdiode.manifest is the same import.
Result<> FromSibling(const Database& database) {
  Instant began = Now();
  const ByteSource flat =
      TRY(ExportFlat(TRY(PageMapFile(RealDisk(), database.pgdata).Load()), RealDisk(), database.pgdata));
  Report("exporting the manifest for a sibling", began);
  began = Now();
  PageMapFile file(RealDisk(), database.pgdata);
  Manifest manifest;
  TRY(file.Create(manifest));
  TRY(ImportFlat(flat, manifest));
  TRY(file.Save(manifest));
  Report("importing it", began);
  return {};
}

// As replay with recovery_prefetch reads pages, all from one file of 1 GB that is really on the disk.
class Reads {
 public:
  struct Case {
    bool scattered = false;
    bool cached = false;
  };

  Reads(const Database& database, PageLedger& shared) : database_(database), shared_(shared) {}

  Result<> Run() {
    const Path path = database_.pgdata.parent_path() / "pages";
    const auto pages = TRY(RealDisk().Open(path, Disk::Mode::kWrite));
    for (uint64_t at = 0; at < kPagesPerSegment * kPageBytes; at += 1 << 20)
      TRY(pages->Write(at, Bytes(1 << 20)));
    TRY(pages->Sync());
    pages_ = Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    map_ = Fd(open((database_.pgdata / kPageMapName).c_str(), O_RDONLY | O_CLOEXEC));
    TRY(RealDisk().Remove(path));
    for (const Case how : {Case{false, true}, Case{true, true}, Case{false, false}, Case{true, false}}) {
      fmt::print("reading a page {}, with it and the map {}:", how.scattered ? "anywhere" : "in order",
                 how.cached ? "cached" : "not cached");
      for (int run = 0; run < 3; ++run) {
        if (how.cached) Time(how, /*verified=*/true);
        const double bare = Time(how, /*verified=*/false);
        fmt::print(" {:.2f} us, {:.2f} verified;", bare, Time(how, /*verified=*/true));
      }
      fmt::print("\n");
    }
    return {};
  }

 private:
  static constexpr uint32_t kReads = 20'000, kAhead = 10;  // The default of maintenance_io_concurrency.

  double Time(Case how, bool verified) {
    std::mt19937 random(1);
    std::vector<std::pair<PageLedger::File, uint32_t>> places;
    for (uint32_t read = 0; read < kReads + kAhead; ++read) {
      const uint32_t file = (how.scattered ? random() : read / database_.file_pages) % database_.files;
      places.emplace_back(shared_.Find(PathOf(file)),
                          (how.scattered ? random() : read) % database_.file_pages);
    }
    const auto offset = [&](uint64_t read) {
      return static_cast<off_t>((how.scattered ? read * 40'503 : read) % kPagesPerSegment * kPageBytes);
    };
    for (const Fd* fd : {&pages_, &map_})
      posix_fadvise(fd->get(), 0, 0, how.cached ? POSIX_FADV_NORMAL : POSIX_FADV_DONTNEED);
    const auto reader = std::make_unique<BlockReader>();
    reader->Open(map_.get());
    std::array<char, kPageBytes> bytes{};

    const Instant began = Now();
    for (uint32_t read = 0; read < kReads; ++read) {
      if (how.scattered && !how.cached) {
        posix_fadvise(pages_.get(), offset(read + kAhead), kPageBytes, POSIX_FADV_WILLNEED);
        if (verified) shared_.Prefetch(places[read + kAhead].first, places[read + kAhead].second, *reader);
      }
      const auto [file, page] = places[read];
      if (verified) shared_.Prefetch(file, page, *reader);
      CHECK(pread(pages_.get(), bytes.data(), kPageBytes, offset(read)) == kPageBytes);
      CHECK(!verified || shared_.Fits(file, shared_.Expected(file, page, *reader), bytes.data()));
    }
    return Seconds(Now() - began) * 1e6 / kReads;
  }

  const Database& database_;
  PageLedger& shared_;
  Fd pages_;
  Fd map_;
};

// The records leave their pages empty, so that the files still pass.
Result<> Trace(const Database& database, PageMapFile& file, Manifest& manifest, bool scattered) {
  constexpr uint32_t kPages = 786'432;  // Their images are 6 GB of WAL.
  std::mt19937 random(2);
  Instant began = Now();
  for (uint32_t page = 0; page < kPages; ++page) {
    const std::string path = PathOf((scattered ? random() : page / database.file_pages) % database.files);
    const auto index = static_cast<uint32_t>((scattered ? random() : page) % database.file_pages);
    manifest.Apply(effect::Page{.path = path, .index = index, .how = effect::Page::kZeroed, .whole = true},
                   manifest.position() + 1);
  }
  Report(fmt::format("following 6 GB of WAL that writes pages {}", scattered ? "anywhere" : "in order"),
         began);
  began = Now();
  TRY(file.Save(manifest));
  Report("saving that", began);
  manifest.Rewind(manifest.position());
  return {};
}

Result<> Serve(const Database& database) {
  Instant began = Now();
  PageMapFile file(RealDisk(), database.pgdata);
  Manifest manifest = TRY(file.Load());
  const auto publisher = TRY(PageMapPublisher::Make(TRY(ReadStamps(database.pgdata)), manifest.blocks()));
  TRY(publisher->Publish(manifest));
  Report("a start: loading the catalog, and publishing the tags", began);
  PageLedger& shared = publisher->shared();
  TRY(Reads(database, shared).Run());

  began = Now();
  const std::array<char, kPageBytes> bytes{};
  for (uint32_t number = 0; number < database.files; ++number) {
    const PageLedger::File written = shared.Find(PathOf(number));
    for (uint32_t page = 0; page < database.file_pages; ++page) {
      CHECK(shared.BeginWrite(written, page));
      shared.EndWrite(written, page, bytes.data());
    }
    TRY(publisher->SpillMarks(MarkSpiller::kBuffersPerEpoch));
  }
  Report("marking every page as written by the standby", began);
  TRY(Trace(database, file, manifest, /*scattered=*/false));
  return Trace(database, file, manifest, /*scattered=*/true);
}

Result<> Run(const Database& database) {
  TRY(FirstCopy(database));
  TRY(FromSibling(database));
  return Serve(database);
}

}  // namespace
}  // namespace pgdiode

int main(int argc, char** argv) {
  const auto number = [&](int index) {
    return static_cast<uint32_t>(std::strtoul(argv[index], nullptr, 10));
  };
  if (argc != 4 || number(2) == 0 || number(3) == 0 || number(3) > 1024) {
    fmt::print(stderr, "usage: page_map_bench PGDATA FILES FILE_MB, with 1 to 1024 MB in a file\n");
    return 2;
  }
  std::ignore = setvbuf(stdout, nullptr, _IOLBF, 0);
  const pgdiode::Result<> done = pgdiode::Run({argv[1], number(2), number(3) * 128});
  if (!done) fmt::print(stderr, "{}\n", done.error().Text());
  return done ? 0 : 1;
}
