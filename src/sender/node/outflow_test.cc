#include "sender/node/outflow.h"

#include <gtest/gtest.h>

#include "tests/fixtures/node_fixture.h"

namespace pgdiode {
namespace {

class OutflowsTest : public ::testing::Test {
 protected:
  // The sample sender, with one change.
  Result<Outflow*> For(const std::string& name, std::string_view from, std::string_view to) {
    const Path file = site.Write(name, Replaced(kSenderSample, from, to));
    return outflows.For(name, LoadSenderConfig(file).value());
  }

  static constexpr std::string_view kTo = R"("127.0.0.1:6181", "[::1]:6181")";
  Site site;
  Outflows outflows;
};

TEST_F(OutflowsTest, TheSameAddressesAreOneFibreHoweverTheyAreWritten) {
  const Outflow* first = For("a", kTo, R"("127.0.0.1:6181", "127.0.0.1:6182")").value();
  EXPECT_EQ(For("b", kTo, R"("127.0.0.1:6182", "127.1:6181")").value(), first);
  EXPECT_NE(For("c", kTo, R"("127.0.0.1:6183")").value(), first);
}

TEST_F(OutflowsTest, ADisagreementNamesBothFilesAndTheKey) {
  const std::string link = "to = \"127.0.0.1:6181\"\nrate_mbit = 800\n";
  const std::string sample = fmt::format("to = [{}]\nrate_mbit = 800\n", kTo);
  ASSERT_TRUE(For("a", sample, link));
  for (const auto& [table, key] :
       std::map<std::string, std::string>{{sample, "to"},
                                          {Replaced(link, "800", "400"), "rate_mbit"},
                                          {link + "loss_percent = 3\n", "loss_percent"},
                                          {link + "burst_ms = 100\n", "burst_ms"},
                                          {link + "max_payload_bytes = 1452\n", "max_payload_bytes"}}) {
    const auto refused = For("b", sample, table);
    ASSERT_FALSE(refused) << key;
    EXPECT_EQ(refused.error().message, "a and b send to the same address, and differ in link." + key);
  }
  EXPECT_TRUE(For("b", sample, link + "burst_ms = 300\n"));
  EXPECT_FALSE(For("a", sample, link + "burst_ms = 100\n"));
}

TEST_F(OutflowsTest, AFileDoesNotDisagreeWithItsEarlierSelf) {
  ASSERT_TRUE(For("a", kTo, R"("127.0.0.1:6181")"));
  EXPECT_TRUE(For("a", kTo, R"("127.0.0.1:6181", "127.0.0.1:6182")"));
}

}  // namespace
}  // namespace pgdiode
