#include "base/bytes.h"
#include "primary/backup/backup_omissions.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(pgdiode::AsText({data, size}));
  pgdiode::Omissions omissions({{"7", "/a"}, {"8", "/b/a"}});
  std::ignore = omissions.Warned(text, [](const pgdiode::FileOwner& owner) { return owner.database == "9"; });
  pgdiode::OwnerOf(text);
  // Nothing that follows the name can excuse a table's file.
  if (text.find("/a/PG_") == std::string::npos) CHECK(!omissions.Warned("\"./base/5/16384\"" + text));
  return 0;
}
