#include "pgext/history/scan.h"

#include <utility>

#include "pgext/history/changed_rows.h"
#include "pgext/history/completeness.h"
#include "pgext/history/rewritten.h"
#include "pgext/history/values.h"

extern "C" {
#include <commands/explain.h>
#if PG_VERSION_NUM >= 180000
#include <commands/explain_format.h>
#include <commands/explain_state.h>
#endif
}

namespace pgdiode::kept {
namespace {

// It begins as zeros.
class FileScan {
 public:
  static FileScan& Of(void* node) { return *As<FileScan>(node); }

  void Begin() {
    const auto& plan = *As<CustomScan>(node_.ss.ps.plan);
    table_ = &TableIn(linitial(plan.custom_private));
    page_days_ = ReadPageDays(*table_);
    columns_ = As<List>(lsecond(plan.custom_private));
    outputs_ = Allocate<Output>(list_length(columns_));
    for (int i = 0; Output & output : outputs_)
      output.column = static_cast<AttrNumber>(list_nth_int(columns_, i++));
    bounds_ = PrepareBounds({As<List>(lthird(plan.custom_private)), plan.custom_exprs}, &node_.ss.ps);
    doubts_ = Allocate<Doubt>(outputs_.size() + 1);
    size_t doubted = 0;
    if (MayBeRewritten(*table_, table_->time)) doubts_[doubted++].column = table_->time;
    for (const Output& output : outputs_) {
      if (output.column != table_->time && MayBeRewritten(*table_, output.column))
        doubts_[doubted++].column = output.column;
    }
    doubts_ = doubts_.first(doubted);
    casts_ = CreateExprContext(node_.ss.ps.state);
    pass_memory_ =
        AllocSetContextCreateInternal(CurrentMemoryContext, "history scan", ALLOCSET_DEFAULT_SIZES);
    file_.Prepare(*table_);
    ShareTickets(&own_tickets_, /*reset=*/true);
  }

  // In a parallel scan, each file goes to whoever draws its number.
  void ShareTickets(void* tickets, bool reset) {
    tickets_ = As<pg_atomic_uint64>(tickets);
    if (reset) pg_atomic_init_u64(tickets_, 0);
  }

  void Rescan() {
    started_ = false;
    in_file_ = false;
    rows_ = {};
    announced_ = 0;
    pg_atomic_init_u64(&own_tickets_, 0);
    ExecScanReScan(&node_.ss);
  }

  TupleTableSlot* Next() {
    TupleTableSlot* const slot = ExecClearTuple(node_.ss.ss_ScanTupleSlot);
    if (rows_.empty() && !NextGroup()) return slot;
    MemoryContext caller = MemoryContextSwitchTo(node_.ss.ps.ps_ExprContext->ecxt_per_tuple_memory);
    for (size_t i = 0; i < outputs_.size(); ++i) {
      const NullableDatum value = outputs_[i].converter.At(outputs_[i].values, rows_.front());
      slot->tts_values[i] = value.value;
      slot->tts_isnull[i] = value.isnull;
    }
    MemoryContextSwitchTo(caller);
    rows_ = rows_.subspan(1);
    return ExecStoreVirtualTuple(slot);
  }

  void Explain(ExplainState* output) const {
    ExplainPropertyText("Cut", TimeText(table_->index().cut), output);
    if (!output->analyze) return;
    ExplainPropertyInteger("Files Read", nullptr, file_.files_read(), output);
    ExplainPropertyInteger("Row Groups Read", nullptr, file_.groups_read(), output);
  }

 private:
  struct Output {
    AttrNumber column;
    Converter converter;
    const parquet::Field* field;
    const parquet::Column* values;
  };

  // A column that the plant may have rewritten.
  struct Doubt {
    AttrNumber column;
    bool proven;
  };

  bool NextGroup() {
    MemoryContext caller = MemoryContextSwitchTo(pass_memory_);
    if (!std::exchange(started_, true)) {
      MemoryContextReset(pass_memory_);
      for (Bound& bound : bounds_) bound.Evaluate(node_.ss.ps.ps_ExprContext);
      if (!table_->IsOneFile()) RefuseHoles(*table_, bounds_);
      for (Doubt& doubt : doubts_)
        RefuseRewritten(*table_, doubt.column, bounds_, node_.ss.ps.state->es_snapshot, doubt.proven);
      if (!table_->IsOneFile() && MayTouch(*table_, bounds_, 0, table_->index().cut)) {
        if (!std::exchange(has_changed_days_, true)) changed_days_ = FindChangedDays(*table_, page_days_);
        RefuseChangedRows(*table_, changed_days_, columns_, bounds_, node_.ss.ps.state->es_snapshot);
      }
    }
    while ((!in_file_ || (rows_ = file_.NextGroup()).empty()) && NextFile()) continue;
    const bool first_of_file = !rows_.empty() && std::exchange(unprepared_, false);
    for (Output& output : rows_.empty() ? outputs_.first(0) : outputs_) {
      if (first_of_file) output.field = file_.FieldOf(output.column);
      MemoryContextSwitchTo(node_.ss.ps.state->es_query_cxt);
      if (first_of_file) output.converter.Prepare(*table_, output.column, file_, casts_);
      output.values = output.field == nullptr ? nullptr : &file_.ValuesOf(*output.field);
      MemoryContextSwitchTo(pass_memory_);
    }
    MemoryContextSwitchTo(caller);
    return !rows_.empty();
  }

  bool IsWanted(const HistoryIndex::Entry& entry) const {
    return table_->Gives(entry) && MayTouch(*table_, bounds_, entry.from, entry.to);
  }

  // Once a file has come from the disk, the next ones are fetched side by side.
  void AnnounceFilesAfter(uint64 ticket) {
    constexpr uint64 kAhead = 32;
    const auto entries = table_->index().entries();
    const uint64 end = std::min<uint64>(ticket + kAhead, entries.size());
    for (announced_ = std::max(announced_, ticket + 1); announced_ < end; ++announced_) {
      if (IsWanted(entries[announced_])) file_.Announce(entries[announced_]);
    }
  }

  bool NextFile() {
    constexpr int64 kSlowOpening = 150;  // In microseconds. A small file that is cached takes about 30.
    const auto entries = table_->index().entries();
    for (in_file_ = false;;) {
      const uint64 ticket = pg_atomic_fetch_add_u64(tickets_, 1);
      // This comes last, since a LIMIT that the files have met needs no more rows.
      if (ticket == entries.size() && !table_->IsOneFile())
        RefuseVanishedRows(*table_, bounds_, node_.ss.ps.state->es_snapshot, file_);
      if (ticket >= entries.size()) return false;
      const HistoryIndex::Entry& entry = entries[ticket];
      if (IsWanted(entry)) {
        const TimestampTz began = GetCurrentTimestamp();
        file_.Open(entry, bounds_);
        if (GetCurrentTimestamp() - began > kSlowOpening) AnnounceFilesAfter(ticket);
        return in_file_ = unprepared_ = true;
      }
    }
  }

  CustomScanState node_;
  const Table* table_;
  const PageDays* page_days_;
  bool has_changed_days_;
  ChangedDays changed_days_;
  const List* columns_;  // The attnums of the outputs.
  std::span<Output> outputs_;
  std::span<Bound> bounds_;
  std::span<Doubt> doubts_;
  ExprContext* casts_;
  MemoryContext pass_memory_;  // From one rescan to the next.
  pg_atomic_uint64 own_tickets_;
  pg_atomic_uint64* tickets_;
  OpenFile file_;
  uint64 announced_;  // The first entry that the kernel has not been told of.
  bool started_;
  bool in_file_;
  bool unprepared_;               // The outputs are still set for the last file.
  std::span<const uint32> rows_;  // What is left of the row group.
};

constexpr CustomExecMethods kExecution = {
    .CustomName = "History",
    .BeginCustomScan = [](CustomScanState* node, EState*, int) { FileScan::Of(node).Begin(); },
    .ExecCustomScan =
        [](CustomScanState* node) {
          return ExecScan(
              &node->ss, [](ScanState* scan) { return FileScan::Of(scan).Next(); },
              [](ScanState*, TupleTableSlot*) { return true; });
        },
    .EndCustomScan = [](CustomScanState*) {},
    .ReScanCustomScan = [](CustomScanState* node) { FileScan::Of(node).Rescan(); },
    .EstimateDSMCustomScan = [](CustomScanState*, ParallelContext*) { return sizeof(pg_atomic_uint64); },
    .InitializeDSMCustomScan = [](CustomScanState* node, ParallelContext*,
                                  void* shared) { FileScan::Of(node).ShareTickets(shared, true); },
    .ReInitializeDSMCustomScan = [](CustomScanState* node, ParallelContext*,
                                    void* shared) { FileScan::Of(node).ShareTickets(shared, true); },
    .InitializeWorkerCustomScan = [](CustomScanState* node, shm_toc*,
                                     void* shared) { FileScan::Of(node).ShareTickets(shared, false); },
    .ExplainCustomScan = [](CustomScanState* node, List*,
                            ExplainState* output) { FileScan::Of(node).Explain(output); }};

}  // namespace

const CustomScanMethods& ScanMethods() {
  static constexpr CustomScanMethods kMethods = {
      "History", [](CustomScan*) {
        auto* const node = As<CustomScanState>(newNode(sizeof(FileScan), T_CustomScanState));
        node->methods = &kExecution;
        return As(node);
      }};
  return kMethods;
}

}  // namespace pgdiode::kept
