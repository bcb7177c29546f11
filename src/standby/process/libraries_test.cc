#include "standby/process/libraries.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

TEST(Libraries, AVersionWhoseHeadersTheBuildLackedIsRefusedWithWhatToInstall) {
  const Result<std::string_view> library = ExtensionLibrary(13);
  ASSERT_FALSE(library);
  EXPECT_EQ(library.error().message, "this pgdiode was built without its extension for PostgreSQL 13");
  EXPECT_THAT(library.error().hint, testing::HasSubstr("install postgresql-server-dev-13"));
}

}  // namespace
}  // namespace pgdiode
