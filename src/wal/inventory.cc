#include "wal/inventory.h"

#include <nlohmann/json.hpp>

namespace pgdiode {

// With these, a missing key reads as the field's default and an unknown one is ignored.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Inventory::Collation, provider, locale, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Inventory::Extension, name, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Inventory, version, superuser, limits, machine, architecture,
                                                collations, extensions, preloaded_libraries, settings,
                                                tablespaces, unseen)

std::string EncodeInventory(const Inventory& inventory) {
  // Names in shared catalogs can be in any encoding.
  return nlohmann::json(inventory).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<Inventory> ParseInventory(std::string_view text) {
  // The library copies nested values by recursion, so deep ones are dropped while parsing.
  constexpr int kMaxDepth = 8;
  const auto shallow = [](int depth, auto /*event*/, auto& value) {
    // No field is a float, and the library would cast one to an integer even if it does not fit.
    if (value.is_number_float()) value = nullptr;
    return depth <= kMaxDepth;
  };
  try {
    return nlohmann::json::parse(text, shallow).get<Inventory>();
  } catch (const nlohmann::json::exception& error) {
    return Fail(fmt::format("the plant's inventory is malformed: {}", error.what()));
  }
}

}  // namespace pgdiode
