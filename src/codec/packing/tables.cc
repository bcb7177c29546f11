#include "codec/packing/tables.h"

#include "codec/packing/columns.h"
#include "codec/packing/decimals.h"
#include "codec/packing/room.h"

namespace pgdiode::packing {
namespace {

// The bytes sorted by lane: first the loose ones, then each table.
class Pool {
 public:
  // Here a plan is checked, once, for both directions.
  static Result<Pool> For(const Plan& plan, size_t size) {
    Pool pool(size);
    for (const Plan::Table& table : plan.tables) {
      if (table.width == 0 || table.width > Plan::kMaxWidth || table.lanes == 0 ||
          pool.lanes_.size() + table.lanes > plan.runs.size() + 1) {
        return Fail(fmt::format("a table has {} lanes of width {}", table.lanes, table.width));
      }
      pool.lanes_.insert(pool.lanes_.end(), table.lanes, {table.width});
    }
    size_t total = 0;
    for (const Plan::Run& run : plan.runs) {
      if (run.lane >= pool.lanes_.size()) return Fail(fmt::format("there is no lane {}", run.lane));
      Lane& lane = pool.lanes_[run.lane];
      lane.bytes += run.rows * lane.width;
      total += run.rows * lane.width;
      if (total > size) break;
    }
    if (total != size) return Fail(fmt::format("its runs do not add up to {} bytes", size));

    uint8_t* next = pool.room_.bytes().data();
    for (Lane& lane : pool.lanes_) {
      if (lane.bytes == 0 && &lane != pool.lanes_.data()) return Fail("a lane is empty");
      lane.begin = lane.next = next;
      next += lane.bytes;
    }
    return pool;
  }

  MutableBytes Lanes(size_t first, size_t count) const {
    const Lane& last = lanes_[first + count - 1];
    return {lanes_[first].begin, last.begin + last.bytes};
  }

  // The place of the plan's next run.
  MutableBytes Take(const Plan::Run& run) {
    Lane& lane = lanes_[run.lane];
    const MutableBytes taken(lane.next, run.rows * lane.width);
    lane.next += taken.size();
    return taken;
  }

 private:
  struct Lane {
    size_t width;
    size_t bytes = 0;
    uint8_t* begin = nullptr;
    uint8_t* next = nullptr;
  };

  explicit Pool(size_t size) : room_(size) {}

  Room room_;
  std::vector<Lane> lanes_{{1}};
};

constexpr size_t kOwnBlockBytes = 512;

void WritePlan(const Plan& plan, Payload& out) {
  out.Varint(plan.tables.size());
  out.Varint(plan.runs.size());
  for (const Plan::Table& table : plan.tables) {
    out.Varint(table.width);
    out.Varint(table.lanes);
  }
  for (const Plan::Run& run : plan.runs) out.Varint(run.lane);
  if (plan.runs.size() >= kOwnBlockBytes) out.EndBlock();
  for (const Plan::Run& run : plan.runs) out.Varint(run.rows);
  if (plan.runs.size() >= kOwnBlockBytes) out.EndBlock();
}

Result<Plan> ReadPlan(ByteReader& in) {
  const size_t tables = ReadVarint(in);
  const size_t runs = ReadVarint(in);
  if (2 * (tables + runs) > in.rest().size()) return Fail("its plan is cut short");
  Plan plan{std::vector<Plan::Table>(tables), std::vector<Plan::Run>(runs)};
  for (Plan::Table& table : plan.tables) table = {ReadVarint(in), ReadVarint(in)};
  for (Plan::Run& run : plan.runs) run.lane = ReadVarint(in);
  for (Plan::Run& run : plan.runs) run.rows = ReadVarint(in);
  return plan;
}

}  // namespace

Result<> WriteTables(const Plan& plan, ByteView bytes, bool decimals, Payload& out) {
  Pool pool = TRY(Pool::For(plan, bytes.size()));
  for (const Plan::Run& run : plan.runs) {
    const MutableBytes place = pool.Take(run);
    std::copy_n(bytes.begin(), place.size(), place.begin());
    bytes = bytes.subspan(place.size());
  }
  WritePlan(plan, out);
  const ByteView loose = pool.Lanes(Plan::kLoose, 1);
  ByteWriter(out.bytes).Raw(loose);
  if (loose.size() >= kOwnBlockBytes) out.EndBlock();
  size_t lane = 1;
  for (const Plan::Table& table : plan.tables) {
    const MutableBytes rows = pool.Lanes(lane, table.lanes);
    Payload floats;
    if (decimals) FloatsToWholes(rows, table.width, floats);
    WriteColumns(rows, table.width, out);
    ByteWriter(out.bytes).Raw(floats.bytes);
    lane += table.lanes;
  }
  return {};
}

Result<> ReadTables(ByteReader& in, bool decimals, MutableBytes bytes) {
  const Plan plan = TRY(ReadPlan(in));
  Pool pool = TRY(Pool::For(plan, bytes.size()));
  const MutableBytes loose = pool.Lanes(Plan::kLoose, 1);
  const ByteView stored = in.Raw(loose.size());
  if (!in.ok()) return Fail("it is cut short");
  std::copy(stored.begin(), stored.end(), loose.begin());
  size_t lane = 1;
  for (const Plan::Table& table : plan.tables) {
    const MutableBytes rows = pool.Lanes(lane, table.lanes);
    if (!ReadColumns(in, table.width, rows) || (decimals && !WholesToFloats(in, table.width, rows))) {
      return Fail("a table is malformed");
    }
    lane += table.lanes;
  }
  auto next = bytes.begin();
  for (const Plan::Run& run : plan.runs) {
    const ByteView place = pool.Take(run);
    next = std::copy(place.begin(), place.end(), next);
  }
  return {};
}

}  // namespace pgdiode::packing
