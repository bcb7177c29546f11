#include "pgext/failed_record.h"

#include <csignal>
#include <string_view>

#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

const XLogReaderState* watched_reader = nullptr;

void PostFailedRecord() {
  // The startup process has an error context only while it applies a record.
  if (watched_reader == nullptr || error_context_stack == nullptr) return;
  FailedRecord failed{.end = watched_reader->EndRecPtr};
  for (int id = 0; id <= LastBlockId(*watched_reader) && failed.count < failed.pages.size(); ++id) {
    const DecodedBkpBlock& block = BlockOf(*watched_reader, id);
    if (!IsReadByRedo(block) || block.forknum != MAIN_FORKNUM) continue;
    const auto [tablespace, database, number] = FileOf(block);
    failed.pages[failed.count++] = {tablespace, database, number, MAIN_FORKNUM, block.blkno};
  }
  LedgerOfMirror()->failed_record() = failed;
}

}  // namespace

void WatchForFailedRecord(const XLogReaderState* reader) {
  if (LedgerOfMirror() == nullptr) return;
  watched_reader = reader;
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_RESETHAND;
  action.sa_sigaction = [](int signal, siginfo_t* cause, void* /*context*/) {
    if (cause->si_code > 0) PostFailedRecord();  // Otherwise a process has sent it.
    raise(signal);
  };
  sigaction(SIGSEGV, &action, nullptr);
}

// A failed system call, such as a write to a full disk, is not the page's fault, whatever its SQLSTATE.
void NoteFailedRecord(const ErrorData& message) {
  if (message.elevel >= ERROR && ERRCODE_TO_CATEGORY(message.sqlerrcode) == ERRCODE_INTERNAL_ERROR &&
      message.message_id != nullptr &&
      std::string_view(message.message_id).find("%m") == std::string_view::npos)
    PostFailedRecord();
}

}  // namespace pgdiode
