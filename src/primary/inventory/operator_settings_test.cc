#include "primary/inventory/operator_settings.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using testing::HasSubstr;

std::string Objection(const std::string& name, const std::string& value) {
  const Result<> checked = CheckOperatorSetting(name, value);
  return checked ? "" : checked.error().message;
}

TEST(OperatorSettings, HarmlessOnesPassWithOrWithoutAUnit) {
  EXPECT_EQ(Objection("work_mem", "64MB"), "");
  EXPECT_EQ(Objection("work_mem", "64"), "");
  EXPECT_EQ(Objection("statement_timeout", "1.5 min"), "");
  EXPECT_EQ(Objection("log_temp_files", "-1"), "");
}

TEST(OperatorSettings, AllOthersAreRefused) {
  for (const char* name :
       {"timezone", "row_security", "ignore_checksum_failure", "max_standby_streaming_delay",
        "shared_preload_libraries", "pgdiode.log_readers", "include", "work_mem\nssl", ""})
    EXPECT_THAT(Objection(name, "1"), HasSubstr("is not among the settings")) << name;
}

TEST(OperatorSettings, AValueThatWouldStopTheServerOrLiftALimitIsRefused) {
  for (const char* value : {"", "lots", "64mb", "5s", "099", "1e9", "64'\nssl = 'off"})
    EXPECT_THAT(Objection("work_mem", value), HasSubstr("must be a number")) << value;
  EXPECT_EQ(Objection("work_mem", "63kB"), "must be from 64kB to 2147483647kB, not 63kB");
  EXPECT_THAT(Objection("statement_timeout", "25d"), HasSubstr("must be from 0d to 24.8"));
  EXPECT_THAT(Objection("temp_file_limit", "-1"), HasSubstr("must be from 0"));
  EXPECT_THAT(Objection("idle_in_transaction_session_timeout", "0"), HasSubstr("must be from 1"));
}

}  // namespace
}  // namespace pgdiode
