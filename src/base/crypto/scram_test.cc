#include "base/crypto/scram.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

// A nonce of "abc" is "YWJj" in base 64, and a salt of "salt" is "c2FsdA==".
constexpr const char* kChallenge = "r=YWJjmore,s=c2FsdA==,i=4096";

ScramKeys Sesame(ByteView salt, int iterations) { return ScramKeys::Derive("sesame", salt, iterations); }

// The values are those of Python's hashlib and hmac.
TEST(Scram, ProvesThePasswordAndChecksTheServer) {
  ScramClient client({}, AsBytes("abc"));
  EXPECT_EQ(client.First(), "n,,n=,r=YWJj");
  EXPECT_FALSE(client.Verify(""));
  EXPECT_EQ(client.Prove(kChallenge, Sesame).value(),
            "c=biws,r=YWJjmore,p=QEhR9G/FJ5YHhZYNQS4f8jFkkp+HQuJSsnA6M1HMWnQ=");
  EXPECT_TRUE(client.Verify("v=Qg93IYqgdF5ZW6OsayFXcVrUdahij4uox/d8DIIM8gE="));
  for (const char* outcome : {"", "v=", "e=invalid-proof", "v=QEhR9G/FJ5YHhZYNQS4f8jFkkp+HQuJSsnA6M1HMWnQ="})
    EXPECT_FALSE(client.Verify(outcome)) << outcome;
}

TEST(Scram, SaysWhetherItBindsOrCouldHave) {
  EXPECT_EQ(ScramClient({.possible = true}, AsBytes("abc")).First(), "y,,n=,r=YWJj");
  const ScramClient bound({true, {1, 2, 3}}, AsBytes("abc"));
  EXPECT_EQ(bound.First(), "p=tls-server-end-point,,n=,r=YWJj");
  EXPECT_STREQ(bound.mechanism(), "SCRAM-SHA-256-PLUS");
}

TEST(Scram, AMalformedOrReplayedChallengeGetsNoProof) {
  for (const char* challenge :
       {"", "r=other,s=c2FsdA==,i=4096", "r=YWJj,s=,i=1", "r=YWJj,s=c2FsdA=!,i=1",
        "r=YWJj,s=c2FsdA==", "r=YWJj,s=c2FsdA==,i=0", "r=YWJj,s=c2FsdA==,i=", "r=YWJj,s=c2FsdA==,i=1x",
        "r=YWJj,s=c2FsdA==,i=99999999999", "m=x,r=YWJj,s=c2FsdA==,i=1"}) {
    EXPECT_FALSE(ScramClient({}, AsBytes("abc")).Prove(challenge, Sesame)) << challenge;
  }
}

}  // namespace
}  // namespace pgdiode
