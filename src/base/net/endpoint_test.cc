#include "base/net/endpoint.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(EndpointTest, ReadsNamesAndBothFamilies) {
  for (const char* text : {"10.0.0.2:1", "[fd00::2]:65535", "receiver-1:6181"})
    EXPECT_EQ(Endpoint::Parse(text)->Text(), text);
  EXPECT_EQ(Endpoint::Parse("[fd00::2]:1")->host, "fd00::2");
}

TEST(EndpointTest, AnythingElseIsQuotedWithAnExample) {
  for (const std::string text : {"", "host", "6181", ":6181", "host:", "host:0", "host:65536", "host:-1",
                                 "host:1x", "fd00::2:6181", "[fd00::2]", "[]:1", "udp://host:1", "a b:1"}) {
    EXPECT_EQ(Endpoint::Parse(text).error().Text(), "\"" + text +
                                                        "\" is not a host and a port from 1 to 65535. Hint: "
                                                        "write it like 10.0.0.2:6181 or [fd00::2]:6181");
  }
}

}  // namespace
}  // namespace pgdiode
