// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "spelled_names.h"

#include <span>
#include <utility>

#include "catalog_rows.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern const char ScanKeywords, ScanKeywordTokens;
[[gnu::weak]] extern bool escape_string_warning;
[[gnu::weak]] extern char* namespace_search_path;
[[gnu::weak]] void* scanner_init(const char* text, void* state, const void* keywords, const void* tokens);
[[gnu::weak]] int core_yylex(const char** value, int* place, void* scanner);
[[gnu::weak]] bool SplitIdentifierString(char* text, char separator, const void** list);
[[gnu::weak]] int fetch_search_path_array(uint32_t* schemas, int room);
[[gnu::weak]] uint32_t GetUserId();
[[gnu::weak]] char* GetUserNameFromId(uint32_t role, bool missing_ok);
[[gnu::weak]] char* pstrdup(const char* text);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// Most words before a dot are aliases, and PostgreSQL's cache would keep each miss until the session ends.
Place* NewPlace(const char* schema) {
  Place* const place = Allocated(Place{});
  AnyNow(kSchemaByName, reinterpret_cast<uintptr_t>(schema),
         [&](const StoredRow& row) { return place->now = As<Named>(row).oid, true; });
  AnyThen(kSchemaByName, reinterpret_cast<uintptr_t>(schema),
          [&](const StoredRow& row) { return place->then = As<Named>(row).oid, true; });
  return place;
}

}  // namespace

const Word* WordsOf(const char* statement) {
  constexpr int kName = 258;  // From parser/scanner.h.
  constexpr int kUnicodeName = 259;
  constexpr int kFirstKeyword = 275;
  std::array<uint64_t, 32> state{};                                // Room for a core_yy_extra_type.
  const bool warns = std::exchange(escape_string_warning, false);  // The parser has warned already.
  void* const scanner = scanner_init(statement, state.data(), &ScanKeywords, &ScanKeywordTokens);
  escape_string_warning = warns;
  const Word* first = nullptr;
  Word* last = nullptr;
  bool after_word = false;
  bool after_dot = false;
  const char* text = nullptr;
  int place = 0;
  while (const int token = core_yylex(&text, &place, scanner)) {
    const bool is_word = token == kName || token == kUnicodeName || token >= kFirstKeyword;
    if (is_word) {
      Word* const word = Allocated(Word{
          .text = text,
          .qualifier = after_dot && last != nullptr ? last->text : nullptr,
          .is_keyword = token >= kFirstKeyword,
          .follows_as = after_word && last->is_keyword && strcmp(last->text, "as") == 0,
      });
      (last != nullptr ? last->next : first) = word;
      last = word;
    } else if (after_word) {
      last->before_dot = token == '.';
      last->before_parenthesis = token == '(';
    }
    after_word = is_word;
    after_dot = token == '.';
  }
  return first;
}

const Place* PlaceNamed(const char* schema) { return NewPlace(schema); }

const Place* SearchPath() {
  constexpr uint32_t kCatalog = 11;  // From catalog/pg_namespace.dat.
  const int room = fetch_search_path_array(nullptr, 0);
  auto* const schemas = static_cast<uint32_t*>(palloc(room * sizeof(uint32_t)));
  const std::span usable(schemas, std::min(room, fetch_search_path_array(schemas, room)));
  const void* names = nullptr;
  SplitIdentifierString(pstrdup(namespace_search_path), ',', &names);
  Place* const implied = Allocated(Place{kCatalog, kCatalog, nullptr});
  Place* last = implied;
  bool lists_catalog = false;
  for (const char* name : ItemsOf<char>(names)) {
    if (strcmp(name, "$user") == 0) name = GetUserNameFromId(GetUserId(), true);
    if (name == nullptr) continue;
    Place* const place = NewPlace(name);
    if (place->now != 0 && std::ranges::count(usable, place->now) == 0) continue;
    lists_catalog |= place->now == kCatalog;
    last->next = place;
    last = place;
  }
  return lists_catalog ? implied->next : implied;
}

}  // namespace pgdiode
