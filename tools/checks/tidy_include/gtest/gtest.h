// GoogleTest as clang-tidy sees it: each assertion evaluates its operands and its message, and prints
// nothing.
//
// The real macros fork the analyser's paths several times each, inside GoogleTest's printers, so it used up
// its budget within a test's first few assertions. See journal/fast-checks.md.
#pragma once
#pragma clang system_header

#include_next <gtest/gtest.h>

namespace testing::tidy {

// Nothing defines these, so the analyser follows both outcomes.
template <typename... Operands>
bool Unknown(const Operands&...);

struct EndOfPath {
  __attribute__((analyzer_noreturn)) void operator=(const Message&) const;
};
Message& AnyMessage();

template <typename T>
bool True(const T& value) {
  return static_cast<bool>(value);
}

#define GTEST_TIDY_COMPARISON_(name, op) \
  template <typename A, typename B>      \
  bool name(const A& a, const B& b) {    \
    return a op b;                       \
  }
GTEST_TIDY_COMPARISON_(Eq, ==)
GTEST_TIDY_COMPARISON_(Ne, !=)
GTEST_TIDY_COMPARISON_(Lt, <)
GTEST_TIDY_COMPARISON_(Le, <=)
GTEST_TIDY_COMPARISON_(Gt, >)
GTEST_TIDY_COMPARISON_(Ge, >=)

struct Failure {
  void operator=(const Message&) const;
};

}  // namespace testing::tidy

// The path that goes on assumes nothing of the condition, so it stands for a failed expectation too.
#define GTEST_TIDY_EXPECT_(condition)                       \
  GTEST_AMBIGUOUS_ELSE_BLOCKER_                             \
  if (::testing::tidy::Unknown(::testing::tidy::condition)) \
    ;                                                       \
  else                                                      \
    ::testing::tidy::EndOfPath() = ::testing::tidy::AnyMessage()
#define GTEST_TIDY_ASSERT_(condition) \
  GTEST_AMBIGUOUS_ELSE_BLOCKER_       \
  if (::testing::tidy::condition)     \
    ;                                 \
  else                                \
    return ::testing::tidy::Failure() = ::testing::tidy::AnyMessage()

#undef EXPECT_TRUE
#define EXPECT_TRUE(a) GTEST_TIDY_EXPECT_(True(a))
#undef EXPECT_FALSE
#define EXPECT_FALSE(a) GTEST_TIDY_EXPECT_(True(!(a)))
#undef EXPECT_EQ
#define EXPECT_EQ(a, b) GTEST_TIDY_EXPECT_(Eq(a, b))
#undef EXPECT_NE
#define EXPECT_NE(a, b) GTEST_TIDY_EXPECT_(Ne(a, b))
#undef EXPECT_LT
#define EXPECT_LT(a, b) GTEST_TIDY_EXPECT_(Lt(a, b))
#undef EXPECT_LE
#define EXPECT_LE(a, b) GTEST_TIDY_EXPECT_(Le(a, b))
#undef EXPECT_GT
#define EXPECT_GT(a, b) GTEST_TIDY_EXPECT_(Gt(a, b))
#undef EXPECT_GE
#define EXPECT_GE(a, b) GTEST_TIDY_EXPECT_(Ge(a, b))
#undef EXPECT_NEAR
#define EXPECT_NEAR(a, b, error) GTEST_TIDY_EXPECT_(Unknown(a, b, error))

#undef ASSERT_TRUE
#define ASSERT_TRUE(a) GTEST_TIDY_ASSERT_(True(a))
#undef ASSERT_FALSE
#define ASSERT_FALSE(a) GTEST_TIDY_ASSERT_(True(!(a)))
#undef ASSERT_EQ
#define ASSERT_EQ(a, b) GTEST_TIDY_ASSERT_(Eq(a, b))
#undef ASSERT_NE
#define ASSERT_NE(a, b) GTEST_TIDY_ASSERT_(Ne(a, b))
#undef ASSERT_LT
#define ASSERT_LT(a, b) GTEST_TIDY_ASSERT_(Lt(a, b))
#undef ASSERT_LE
#define ASSERT_LE(a, b) GTEST_TIDY_ASSERT_(Le(a, b))
#undef ASSERT_GT
#define ASSERT_GT(a, b) GTEST_TIDY_ASSERT_(Gt(a, b))
#undef ASSERT_GE
#define ASSERT_GE(a, b) GTEST_TIDY_ASSERT_(Ge(a, b))
#undef ASSERT_NEAR
#define ASSERT_NEAR(a, b, error) GTEST_TIDY_ASSERT_(Unknown(a, b, error))
