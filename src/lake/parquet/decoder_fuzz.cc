// CRCs and zstd would stop nearly every input at the door. So this target builds files around its input, and
// gives them the right CRCs.
#include "lake/parquet/file_reader.h"
#include "lake/parquet/thrift_writer.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/parquet_sample.h"

using namespace pgdiode;
using namespace pgdiode::parquet;

namespace {

// Each allocation is by itself, so that ASan sees its bounds. Large ones fail.
class StrictMemory {
 public:
  Memory memory() {
    return {[](void* self, size_t bytes) -> void* {
              return bytes > 4 << 20 ? nullptr
                                     : static_cast<StrictMemory*>(self)->blocks_.emplace_back(bytes).data();
            },
            this};
  }

 private:
  std::vector<Bytes> blocks_;
};

void Decode(std::string_view bytes, Chunk chunk, Type type) {
  static const Owned<ZSTD_DCtx, ZSTD_freeDCtx> zstd(ZSTD_createDCtx());
  chunk.crc = Crc(bytes);
  StrictMemory memory;
  Column column;
  if (!DecodeChunk(bytes, chunk, type, zstd.get(), memory.memory(), column)) return;
  ChunkEncoder encoder(type == Type::kInt16 ? Type::kInt32 : type);  // It checks that each value fits.
  for (size_t row = 0; row < chunk.rows; ++row) encoder.Add(column[row]);
}

std::string Page(PageType type, size_t values, Encoding encoding, std::string_view body) {
  std::string packed(ZSTD_compressBound(body.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), body.data(), body.size(), 1));
  StructWriter detail;
  detail.I32(1, values).I32(2, encoding);
  if (type == PageType::kData) detail.I32(3, Encoding::kRle).I32(4, Encoding::kRle);
  StructWriter header;
  header.I32(1, type).I32(2, body.size()).I32(3, packed.size());
  return header.Child(type == PageType::kData ? 5 : 7, detail.End()).End() + packed;
}

// The input is what the pages hold before compression.
void FuzzPages(ByteReader in) {
  const auto type = static_cast<Type>(in.U8() % kLayouts.size());
  const auto encoding = static_cast<Encoding>(in.U8() % 10);
  Chunk chunk{.rows = in.U8() + 1U, .nulls = in.U8()};
  std::string pages;
  if (const size_t entries = in.U8())
    pages = Page(PageType::kDictionary, entries, Encoding::kPlain, AsText(in.Raw(in.U8())));
  std::string body;
  if (chunk.nulls == 0) {
    std::string levels;
    AppendVarint(levels, chunk.rows << 1);
    AppendLittleEndian(body, levels.size() + 1, 4);
    body += levels + '\1';
  }
  pages += Page(PageType::kData, chunk.rows, encoding, body.append(AsText(in.rest())));
  chunk.bytes = pages.size();
  Decode(pages, chunk, type);
}

// The input is a list of changes to a sound file.
void FuzzFile(ByteReader in) {
  static const std::string sound = [] {
    MemoryDisk disk;
    CHECK(Sample(1, 40, {.group_rows = 30}).Write(disk, "/sample"));
    return disk.ReadFile("/sample").value();
  }();
  std::string file = sound;
  while (!in.rest().empty()) {
    const size_t offset = in.U16() % file.size();
    file[offset] = static_cast<char>(in.U8());
  }
  const size_t tail_bytes = TailBytes(std::string_view(file).substr(file.size() - kEndBytes), file.size());
  if (tail_bytes == 0) return;
  const std::string covered = file.substr(file.size() - tail_bytes + 4);
  std::string tail;
  AppendLittleEndian(tail, Crc(covered), 4);
  tail += covered;

  StrictMemory memory;
  Footer footer;
  if (!DecodeFooter(tail, file.size(), memory.memory(), footer)) return;
  for (size_t i = 0; i < footer.chunks.size(); ++i) {
    const Chunk& chunk = footer.chunks[i];
    CHECK(chunk.offset + chunk.bytes <= file.size() - tail_bytes);
    Decode(file.substr(chunk.offset, chunk.bytes), chunk, footer.fields[i % footer.fields.size()].type);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ByteReader in({data, size});
  (in.U8() % 2 == 0 ? FuzzPages : FuzzFile)(in);
  return 0;
}
