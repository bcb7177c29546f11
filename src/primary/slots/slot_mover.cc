#include "primary/slots/slot_mover.h"

#include <charconv>

namespace pgdiode {
namespace {

// The slot's own name may be too long to add to.
std::string Prefix(const std::string& slot) {
  return fmt::format("pgdiode_proof_{:08x}_", Crc32c(AsBytes(slot)));
}

}  // namespace

Result<uint64_t> ReadMover(Connection& sql, const std::string& slot) {
  const std::string digits = TRY(sql.QueryValue(
      "SELECT max(right(slot_name, 16)) FROM pg_replication_slots WHERE starts_with(slot_name, $1)",
      {Prefix(slot)}));
  uint64_t run = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), run, 16);
  return run;
}

Result<> WriteMover(Connection& sql, const std::string& slot, uint64_t run) {
  TRY(sql.Query(
      "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, $1)",
      {Prefix(slot)}));
  if (run == 0) return {};
  TRY(sql.Query(
      "SELECT pg_create_physical_replication_slot($1) WHERE"
      " (SELECT count(*) + 2 FROM pg_replication_slots) <= current_setting('max_replication_slots')::int",
      {fmt::format("{}{:016x}", Prefix(slot), run)}));
  return {};
}

}  // namespace pgdiode
