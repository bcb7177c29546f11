#include "standby/access/reader_access.h"

#include <spdlog/spdlog.h>

#include <csignal>

namespace pgdiode {

ReaderAccess::ReaderAccess(const StandbyConfig& config, const DataDirectory& directory, Postmaster& server,
                           const AdminSession& admin, WalFeed& feed,
                           std::function<Result<Observation>()> observe, Signal& wake)
    : directory_(directory),
      server_(server),
      admin_(admin),
      wake_(wake),
      guard_(directory, server, config.reader_group, std::bind_front(&AdminSession::ConnectTo, &admin),
             std::move(observe), wake),
      lookout_(config.layout, directory.major_version(), feed, config.wal_ahead) {}

void ReaderAccess::Observe(AdmissionPolicy::Server& server) {
  if (server.connected) revocations_ = lookout_.Tend(server.replayed);
  server.revocations_known = revocations_ && revocations_->looked;
  server.inspected = probe_ && probe_->report()->inspected;
}

Result<> ReaderAccess::Act(const AdmissionPolicy::Actions& actions, Lsn replayed, LoginProbe::Orders orders) {
  if (actions.inspect && !probe_) probe_.emplace(directory_, wake_);
  if (guard_.open()) orders.readers = guard_.admissions();
  orders.changes += guard_.last_change();
  if (probe_) probe_->Order(std::move(orders));
  return Enforce(actions.admit, replayed);
}

Result<> ReaderAccess::Enforce(bool admit, Lsn replayed) {
  const Refusals refusals = probe_ ? probe_->report()->refusals : Refusals();
  return guard_.Tend(*admin_.get(), replayed, admit, refusals, revocations_);
}

std::optional<Answerability> ReaderAccess::Report(const std::optional<Error>& fault,
                                                  std::vector<std::string>& warnings) {
  const LoginProbe::Report probed = probe_ ? *probe_->report() : LoginProbe::Report();
  std::optional<Answerability> verdict;
  if (fault) {
    verdict = {fault};
  } else if (guard_.open() && guard_.admissions().empty()) {
    verdict = {Error{"no role may log in", guard_.warnings().empty()
                                               ? "on the plant, grant the readers' group to one"
                                               : guard_.warnings().front()}};
  } else if (guard_.open() || !probed.inspected) {
    verdict = probed.verdict;
  }
  std::ranges::copy(guard_.warnings(), std::back_inserter(warnings));
  std::ranges::copy(probed.refusals.Sentences(), std::back_inserter(warnings));
  if (verdict) std::ranges::copy(verdict->warnings, std::back_inserter(warnings));
  RenewCertificate();
  if (!renewed_) warnings.push_back("the last certificate stays in use: " + renewed_.error().Text());
  return verdict;
}

void ReaderAccess::RenewCertificate() {
  if (Now() < next_renewal_) return;
  next_renewal_ = Now() + 2s;
  const Result<bool> changed = directory_.WriteIdentity();
  renewed_ = changed ? Result<>() : Fail(changed.error());
  if (!changed.value_or(false)) return;
  spdlog::info("new connections get the new certificate");
  server_.Send(SIGHUP);
}

}  // namespace pgdiode
