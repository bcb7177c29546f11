#include "primary/scram_login.h"

#include <gmock/gmock.h>

#include <fstream>

#include "primary/plant_checks.h"
#include "primary/replication.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

class ScramLogin : public ::testing::Test {
 protected:
  ScramLogin() { SetPassword("sesame"); }

  void SetPassword(const std::string& password) const {
    server_.Sql(fmt::format("ALTER ROLE pgdiode PASSWORD '{}'", password));
  }
  // `kind` is that of a line in pg_hba.conf.
  void Admit(const char* kind, const char* method = "scram-sha-256") {
    std::ofstream(server_.data_directory() / "pg_hba.conf")
        << fmt::format("host all postgres all trust\n{} all,replication pgdiode all {}\n", kind, method);
    server_.Stop();
    server_.Start();
  }
  void MakeCertificate(const char* name) const {
    const std::string command = fmt::format(
        "cd '{0}' && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -sha384 -nodes -subj "
        "/CN={1} -keyout {1}.key -out {1}.crt 2>/dev/null",
        server_.data_directory().string(), name);
    server_.Sql(fmt::format("COPY (SELECT) TO PROGRAM $${}$$", command));
  }
  void OfferTls() const {
    MakeCertificate("server");
    server_.Sql("ALTER SYSTEM SET ssl = on");
  }
  // The sender looks a host's addresses up first.
  std::string Conninfo(const std::string& more) const {
    return server_.Conninfo("pgdiode") + " hostaddr=127.0.0.1 " + more;
  }
  Result<Connection> Open(const std::string& more) const {
    return Connection::Open(Conninfo(more), PlantSession({}));
  }
  uint64_t Derivations() const { return ScramDerivations() - before_; }

  PostgresServer server_;
  const uint64_t before_ = ScramDerivations();
};

TEST_F(ScramLogin, KeysAreDerivedOnceForAllKindsOfSession) {
  Admit("host");
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(Open("password=sesame").value().QueryValue("SELECT current_user").value(), "pgdiode");
    EXPECT_TRUE(OpenReplication(Conninfo("password=sesame"), {}, {}));
  }
  EXPECT_EQ(Derivations(), 1);
}

TEST_F(ScramLogin, KeptKeysServeNoOtherPasswordOrSalt) {
  Admit("host");
  ASSERT_TRUE(Open("password=sesame"));
  EXPECT_THAT(Open("password=wrong").error().message, HasSubstr("password authentication failed"));
  ASSERT_TRUE(Open("password=sesame"));
  SetPassword("sesame");
  EXPECT_TRUE(Open("password=sesame"));
  SetPassword("other");
  EXPECT_THAT(Open("password=sesame").error().message, HasSubstr("password authentication failed"));
  EXPECT_THAT(Open("").error().message, HasSubstr("no password supplied"));
}

TEST_F(ScramLogin, ThePasswordMayComeFromAFile) {
  Admit("host");
  const Path file = server_.scratch_directory() / "passwords";
  std::ofstream(file) << "*:*:*:pgdiode:sesame\n";
  permissions(file, std::filesystem::perms::owner_read);
  EXPECT_TRUE(Open("passfile=" + file.string()));
  EXPECT_EQ(Derivations(), 1);
}

TEST_F(ScramLogin, WorksOverTlsWithAndWithoutChannelBinding) {
  OfferTls();
  Admit("hostssl");
  for (const char* more : {"sslmode=require", "sslmode=allow", "channel_binding=disable"}) {
    SetPassword("sesame");
    const uint64_t before = Derivations();
    Connection sql = Open(std::string("password=sesame ") + more).value();
    EXPECT_EQ(sql.QueryValue("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()").value(), "t");
    EXPECT_EQ(Derivations(), before + 1) << more;
  }
  EXPECT_THAT(Open("password=wrong").error().message, HasSubstr("password authentication failed"));
  EXPECT_THAT(Open("password=sesame dbname=x").error().message, HasSubstr("\"x\" does not exist"));
}

TEST_F(ScramLogin, ARefusedCertificateIsNamed) {
  OfferTls();
  MakeCertificate("stranger");
  server_.Sql("ALTER SYSTEM SET ssl_ca_file = 'server.crt'");
  Admit("hostssl");
  const std::string login =
      fmt::format("password=sesame sslmode=require sslcert={0}/stranger.crt sslkey={0}/stranger.key",
                  server_.data_directory().string());
  // The server may close the connection before its alert has been read.
  EXPECT_TRUE(
      Eventually([&] { return Open(login).error().message.find("unknown ca") != std::string::npos; }));
}

TEST_F(ScramLogin, WhatOnlyLibpqCanDoIsLeftToIt) {
  OfferTls();
  Admit("host");
  EXPECT_TRUE(Open("password=sesame channel_binding=require"));
  EXPECT_THAT(Open("password=sesame channel_binding=require sslmode=disable").error().message,
              HasSubstr("channel binding"));
  SetPassword("ses\u00adame");  // SASLprep drops a soft hyphen.
  EXPECT_TRUE(Open("password=ses\u00adame"));
  for (const char* method : {"password", "trust"}) {
    Admit("host", method);
    EXPECT_TRUE(Open("password=sesame")) << method;
  }
  EXPECT_EQ(Derivations(), 0);
}

TEST_F(ScramLogin, AServerThatDoesNotKnowThePasswordIsRefused) {
  Admit("host");
  // It can check the client's proof, but not sign for itself.
  server_.Sql(
      "UPDATE pg_authid SET rolpassword = left(rolpassword, -44) || repeat('A', 43) || '='"
      " WHERE rolname = 'pgdiode'");
  EXPECT_THAT(Open("password=sesame").error().message,
              HasSubstr("has not proven that it knows the password"));
}

}  // namespace
}  // namespace pgdiode
