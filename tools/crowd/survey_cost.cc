#include "tools/crowd/survey_cost.h"

#include <ctime>
#include <thread>

#include "base/bytes.h"
#include "primary/login_turnstile.h"

namespace pgdiode::crowd {
namespace {

Duration ThreadCpu() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

void ImitateSurvey(Duration cpu) {
  constexpr int kAnswers = 5;
  constexpr Duration kRoundTrip = 2ms;
  constexpr size_t kRowBytes = 200;
  for (int answer = 0; answer < kAnswers; ++answer) {
    std::this_thread::sleep_for(kRoundTrip);
    LoginTurnstile().Pass([&] {
      std::vector<Bytes> rows;
      for (const Duration until = ThreadCpu() + cpu / kAnswers; ThreadCpu() < until;) {
        Bytes& row = rows.emplace_back(kRowBytes);
        for (size_t i = 0; i < 10 * kRowBytes; ++i) row[i % kRowBytes] = static_cast<uint8_t>(Crc32c(row));
      }
      return rows;
    });
  }
}

}  // namespace pgdiode::crowd
