#include "ops/status/status.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <set>

#include "ops/status/fields.h"
#include "ops/status/status_routes.h"

namespace pgdiode {
namespace {

TEST(HealthLogTest, ATroubleThatIsCutShorterIsNoNews) {
  const auto lines = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(10);
  spdlog::default_logger()->sinks().push_back(lines);
  HealthLog log;
  for (const char* reason : {"no WAL (a or b)", "no WAL (a or)", "no WAL (a or b)", "no WAL (c)"})
    log.Note({State::kStale, "plant_down", reason});
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_EQ(lines->last_formatted().size(), 2);
}

TEST(StatusTest, AMirrorThatStopsCheckingItselfIsNoLongerFreshButStillAnswers) {
  const Json status = {{"role", "mirror"}, {"state", "live"}, {"open", true}, {"lag_seconds", 0.25}};
  EXPECT_EQ(Aged(status, 500ms)["lag_seconds"], 0.75);
  EXPECT_EQ(AnswerFromStatus("/health/fresh", Aged(status, 749ms)).status, 200);
  EXPECT_EQ(AnswerFromStatus("/health/fresh", Aged(status, 750ms)).status, 503);
  EXPECT_EQ(AnswerFromStatus("/health/ready", Aged(status, 750ms)).status, 200);
  EXPECT_EQ(Aged(status, 750ms)["cause"], "stuck");
}

TEST(StatusTest, OnlyWhatIsDeclaredForTheRoleIsServed) {
  const Json declared = {
      {"role", "mirror"}, {"plant", nullptr}, {"past", {{"bytes", 1}}}, {"warnings", {"a"}}};
  Json status = declared;
  status.update({{"open", "yes"}, {"people", 2}, {"past", {{"bytes", 1}, {"colour", 3}}}});
  EXPECT_EQ(Json::parse(AnswerFromStatus("/status", status).body), declared);
}

TEST(StatusTest, TheManualsFieldsAreAsDeclared) {
  std::set<std::string> rows;
  for (const StatusSection& section : StatusSections()) {
    for (const StatusField& field : section.fields)
      rows.insert(fmt::format("| `{}` | {} |", field.path, field.help));
  }
  std::ifstream page(PGDIODE_MANUAL "/status.md");
  int tables = 0;
  for (std::string line; std::getline(page, line);) {
    if (line != "|---|---|") continue;
    ++tables;
    while (std::getline(page, line) && !line.empty()) EXPECT_TRUE(rows.contains(line)) << line;
  }
  EXPECT_GT(tables, 0);
}

}  // namespace
}  // namespace pgdiode
