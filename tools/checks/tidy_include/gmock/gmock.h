// GoogleMock's assertions as clang-tidy sees them. See ../gtest/gtest.h.
#pragma once
#pragma clang system_header

#include_next <gmock/gmock.h>

#undef EXPECT_THAT
#define EXPECT_THAT(value, matcher) GTEST_TIDY_EXPECT_(Unknown(value, matcher))
#undef ASSERT_THAT
#define ASSERT_THAT(value, matcher) GTEST_TIDY_ASSERT_(Unknown(value, matcher))
