#include "past/history/copy_rows.h"

using namespace pgdiode;

// The first bytes choose the columns' types, and the rest are messages.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ByteReader in({data, size});
  std::vector<parquet::Field> fields(1 + in.U8() % 4);
  for (parquet::Field& field : fields)
    field.type = static_cast<parquet::Type>(in.U8() % parquet::kLayouts.size());
  history::CopyRows rows(fields);
  while (!in.rest().empty()) {
    const auto row = rows.Decode(in.Raw(in.U8()));
    CHECK(!row || row->empty() || row->size() == fields.size());
  }
  return 0;
}
