// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "newer_names.h"

#include <climits>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "catalog_rows.h"
#include "newer_catalogs.h"
#include "spelled_names.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern void* CurrentMemoryContext;
[[gnu::weak]] extern char* namespace_search_path;
[[gnu::weak]] void* AllocSetContextCreateInternal(void* parent, const char* name, size_t least, size_t first,
                                                  size_t most);
[[gnu::weak]] void MemoryContextDelete(void* memory);
[[gnu::weak]] char* nodeToString(const void* node);
[[gnu::weak]] uint64_t hash_bytes_extended(const void* bytes, int size, uint64_t seed);
[[gnu::weak]] uint32_t GetUserId();
[[gnu::weak]] uint32_t get_language_oid(const char* name, bool missing_ok);
[[gnu::weak]] uint32_t getBaseType(uint32_t type);
[[gnu::weak]] uint32_t get_element_type(uint32_t type);
[[gnu::weak]] uint32_t get_typ_typrelid(uint32_t type);
[[gnu::weak]] char get_typtype(uint32_t type);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// The numbers and the first columns are from the headers in catalog/.
constexpr Lookup kTypesByName{1247, 2704, 2, kNamesEqual}, kCollationsByName{3456, 3164, 2, kNamesEqual},
    kOperatorsByName{2617, 2689, 2, kNamesEqual}, kOperatorByOid{2617, 2688, 1, kOidsEqual};
struct Function {  // pg_proc.
  Named named;
  uint32_t owner, language, cost, rows, variadic, support;
  std::array<char, 7> kind_to_parallel;
  int16_t arguments, defaults;
  uint32_t result;
  std::array<uint32_t, 6> vector_header;
  uint32_t first_type;
};

uint64_t Hash(const char* text, uint64_t seed) {
  return hash_bytes_extended(text, static_cast<int>(strlen(text)), seed);
}

// Remembers what has passed whatever the statement makes of it, while nothing that names go by changes.
class Passed {
 public:
  Passed() {
    const SnapshotKey key = KeyOfSnapshot();
    const std::array<uint64_t, 6> all{
        key.transaction, key.xmin, key.xmax, key.running, SharedInvalidMessageCounter, GetUserId()};
    seed_ = Hash(namespace_search_path, hash_bytes_extended(all.data(), sizeof all, 0));
  }

  // Returns what `fails` does, which need not be called. `kind` and `text` say what that asks.
  bool Ask(uint64_t kind, const char* text, auto fails) {
    const uint64_t asked = Hash(text, seed_ + kind);
    if (known_[asked % known_.size()] == asked) return false;
    const int before = doubts_;
    if (fails()) return true;
    if (doubts_ == before) known_[asked % known_.size()] = asked;
    return false;
  }
  // Says that the answer depends on the statement.
  void Doubt() { ++doubts_; }

 private:
  static inline std::array<uint64_t, 1024> known_{};
  uint64_t seed_;
  int doubts_ = 0;
};
enum Question : uint8_t { kStatement, kBody, kCasts, kOperators, kOperator, kName, kCall };

// One thing that a name stands for.
struct Meaning {
  uint32_t oid;
  uint32_t place;      // Its schema's rank among those that are searched. For an operator, the schema.
  uint64_t signature;  // It tells overloads apart.
  int fewest, most;    // Arguments.
  uint32_t columns;    // The relation that lists those it has, or 0.
  const Meaning* next;
};

bool AnyOf(const auto* list, auto test) {
  while (list != nullptr && !test(*list)) list = list->next;
  return list != nullptr;
}

// What worked on a type that is gone has no bearing on a statement that the other checks pass.
bool StillExists(uint32_t type) { return type < kFirstUserOid || get_typtype(type) != 0; }

bool CanBeCalled(const Function& function) {
  return std::ranges::all_of(std::span(&function.first_type, function.arguments), StillExists);
}

Meaning MeaningOf(const Lookup& lookup, const StoredRow& row) {
  Meaning meaning{.oid = As<Named>(row).oid};
  if (lookup.catalog == kRelationsByName.catalog) meaning.columns = meaning.oid;
  if (lookup.catalog == kFunctionsByName.catalog) {
    const auto& function = As<Function>(row);
    meaning.fewest = function.arguments - function.defaults;
    meaning.most = function.variadic != 0 ? INT_MAX : function.arguments;
    meaning.signature = hash_bytes_extended(&function.first_type, function.arguments * 4,
                                            uint64_t{function.variadic} << 16 | function.defaults);
    if (function.result >= kFirstUserOid) meaning.columns = get_typ_typrelid(function.result);
  }
  return meaning;
}

// All of a function's overloads count. Of anything else, the first hides the rest.
const Meaning* MeaningsOf(const Lookup& lookup, const char* name, const Place* places, bool then) {
  const bool overloads = lookup.catalog == kFunctionsByName.catalog;
  const Meaning* found = nullptr;
  Any(then ? GetActiveSnapshot() : nullptr, lookup, reinterpret_cast<uintptr_t>(name),
      [&](const StoredRow& row) {
        uint32_t rank = 0;
        const auto has_it = [&](const Place& place) {
          return ++rank, (then ? place.then : place.now) == As<Named>(row).schema;
        };
        if (!AnyOf(places, has_it) || (!overloads && found != nullptr && found->place <= rank)) return false;
        if (overloads && then && !CanBeCalled(As<Function>(row))) return false;
        Meaning* const meaning = Allocated(MeaningOf(lookup, row));
        meaning->place = rank;
        meaning->next = overloads ? found : nullptr;
        found = meaning;
        return false;
      });
  return found;
}

// One that is made anew in its place is left to newer_definitions.h.
bool Lacks(const Meaning* list, const Meaning& one) {
  return !AnyOf(list, [&](const Meaning& other) {
    return other.oid == one.oid || (other.place == one.place && other.signature == one.signature);
  });
}

const Meaning* OperatorsNamed(uintptr_t name, void* snapshot) {
  const Meaning* found = nullptr;
  Any(snapshot, kOperatorsByName, name, [&](const StoredRow& row) {
    const auto& one = As<Operator>(row);
    const int operands = one.left != 0 ? 2 : 1;
    if (StillExists(one.left) && StillExists(one.right)) {
      found = Allocated(Meaning{one.named.oid, one.named.schema, uint64_t{one.left} << 32 | one.right,
                                operands, operands, 0, found});
    }
    return false;
  });
  return found;
}

// Whether it may stand in for one that is gone, or has come to win over another.
bool HasRival(const Meaning& new_one, bool has_come, const Meaning* then, const Meaning* now) {
  return AnyOf(then, [&](const Meaning& old_one) {
    return old_one.fewest <= new_one.most && new_one.fewest <= old_one.most &&
           (has_come || Lacks(now, old_one));
  });
}

bool IsOperatorWithRival(uint32_t oid) {
  return AnyNow(kOperatorByOid, oid, [&](const StoredRow& row) {
    const Meaning* const then = OperatorsNamed(NameOf(row), GetActiveSnapshot());
    const Meaning* const now = OperatorsNamed(NameOf(row), nullptr);
    return AnyOf(now, [&](const Meaning& one) {
      return one.oid == oid && HasRival(one, Lacks(then, one), then, now);
    });
  });
}

// A query's text has the OID of all that it names. A number that is something else errs on the safe side, so
// those that can be as large as a new OID are left out.
void ForEachOid(const char* tree, auto visit) {
  constexpr std::array<std::string_view, 4> kOthers{"location ", "stmt_len ", "paramid ", "typmod "};
  for (const char* at = tree; (at = strchr(at, ' ')) != nullptr;) {
    const std::string_view before(tree, ++at);
    if (*at >= '1' && *at <= '9' &&
        std::ranges::none_of(kOthers, [&](std::string_view label) { return before.ends_with(label); }))
      visit(static_cast<uint32_t>(strtoul(at, nullptr, 10)));
  }
}

// Each once.
std::span<const uint32_t> OidsIn(const char* tree) {
  size_t count = 0;
  ForEachOid(tree, [&](uint32_t /*oid*/) { ++count; });
  auto* const oids = static_cast<uint32_t*>(palloc(count * sizeof(uint32_t)));
  uint32_t* end = oids;
  ForEachOid(tree, [&](uint32_t oid) { *end++ = oid; });
  std::sort(oids, end);
  return {oids, std::unique(oids, end)};
}

class Statement {
 public:
  Statement(const char* text, const void* query) : text_(text), query_(query) {}

  bool MeantOtherThings(Question whole) {
    return passed_.Ask(whole, text_, [&] {
      const auto differs = [&](const Word& word) { return WordDiffers(word); };
      return passed_.Ask(kCasts, "", [&] { return LostCast(); }) ||
             passed_.Ask(kOperators, "", [&] { return HadOtherOperators(); }) || AnyOf(Words(), differs);
    });
  }

  bool MeantOtherTable() {
    return AnyOf(Words(), [&](const Word& word) {
      return Replaced(kRelationsByName, word, [](const Meaning& now) { return HasOpened(now.oid); });
    });
  }

  bool MeantOtherType() {
    return AnyOf(Words(), [&](const Word& word) { return TypeDiffers(word); });
  }

 private:
  const Word* Words() { return words_ != nullptr ? words_ : words_ = WordsOf(text_); }

  const Place* PlacesOf(const Word& word) {
    if (word.qualifier != nullptr) return PlaceNamed(word.qualifier);
    return path_ != nullptr ? path_ : path_ = SearchPath();
  }

  // The query as text, or null if there is none to go by. Up to version 15, that of a CALL is left out.
  const char* Tree() {
    passed_.Doubt();
    if (query_ == nullptr) return tree_;
    tree_ = nodeToString(std::exchange(query_, nullptr));
    const auto calls = [](const Word& word) { return word.is_keyword && strcmp(word.text, "call") == 0; };
    if (strstr(tree_, " :utilityStmt ? ") != nullptr && AnyOf(Words(), calls)) tree_ = nullptr;
    if (tree_ != nullptr) oids_ = OidsIn(tree_);
    return tree_;
  }

  bool MayUse(auto test) { return Tree() == nullptr || std::ranges::any_of(oids_, test); }

  bool MayUseObject(const Meaning& meaning) {
    return MayUse([&](uint32_t oid) { return oid == meaning.oid; });
  }

  // Also within a domain or an array.
  bool MayUseType(uint32_t wanted) {
    return MayUse([&](uint32_t type) {
      while (type != wanted && get_typtype(type) != 0)
        type = get_typtype(type) == 'd' ? getBaseType(type) : get_element_type(type);
      return type == wanted;
    });
  }

  bool Replaced(const Lookup& lookup, const Word& word, auto used) {
    const Place* const places = PlacesOf(word);
    const Meaning* const now = MeaningsOf(lookup, word.text, places, false);
    if (now == nullptr) return false;
    const Meaning* const then = MeaningsOf(lookup, word.text, places, true);
    return ((then != nullptr && then->oid != now->oid) || LostColumn(*now)) && used(*now);
  }

  // Whether one that it uses has a rival. With no query to go by, a new one is left to newer_definitions.h.
  bool Outbid(const Meaning* then, const Meaning* now) {
    return AnyOf(now, [&](const Meaning& new_one) {
      const bool has_come = Lacks(then, new_one) && Tree() != nullptr;
      return HasRival(new_one, has_come, then, now) && MayUseObject(new_one);
    });
  }

  // A NATURAL JOIN, and an alias with a list of columns, use columns without their names.
  bool MayMeanColumn(const char* name, uint32_t relation) {
    passed_.Doubt();
    const char* const owner = get_rel_name(relation);
    return AnyOf(Words(), [&](const Word& word) {
      if (word.is_keyword && strcmp(word.text, "natural") == 0) return true;
      if (strcmp(word.text, name) == 0 && word.qualifier == nullptr && !word.follows_as && !word.before_dot &&
          !word.before_parenthesis)
        return true;
      if (owner == nullptr || strcmp(word.text, owner) != 0 || word.before_dot) return false;
      const Word* alias = word.next;
      if (alias != nullptr && alias->next != nullptr && alias->next->follows_as) alias = alias->next;
      return alias != nullptr && alias->before_parenthesis && (alias->follows_as || !alias->is_keyword);
    });
  }

  bool LostColumn(const Meaning& owner) {
    return owner.columns >= kFirstUserOid && AnyThen(kColumnsOf, owner.columns, [&](const StoredRow& row) {
             const auto& column = As<Named>(row);
             return IsGone(row) && column.schema != 0 && get_attnum(owner.columns, column.name.data()) == 0 &&
                    MayMeanColumn(column.name.data(), owner.columns);
           });
  }

  bool WordDiffers(const Word& word) {
    const uint64_t within = word.qualifier != nullptr ? Hash(word.qualifier, 0) : 0;
    return passed_.Ask(kName + within, word.text, [&] { return NameDiffers(word); }) ||
           (word.before_parenthesis &&
            passed_.Ask(kCall + within, word.text, [&] { return CallDiffers(word); }));
  }

  // A function's variable may be named like a table.
  bool TypeDiffers(const Word& word) {
    return Replaced(kTypesByName, word, [&](const Meaning& now) {
      return Tree() != nullptr ? MayUseType(now.oid) : get_typ_typrelid(now.oid) == 0;
    });
  }

  // A function that reads a table is not inlined without a hook.
  bool NameDiffers(const Word& word) {
    const auto reads = [&](const Meaning& now) { return Tree() != nullptr && MayUseObject(now); };
    return Replaced(kRelationsByName, word, reads) || TypeDiffers(word) ||
           Replaced(kCollationsByName, word, [&](const Meaning& now) { return MayUseObject(now); });
  }

  bool CallDiffers(const Word& word) {
    const Place* const places = PlacesOf(word);
    const Meaning* const now = MeaningsOf(kFunctionsByName, word.text, places, false);
    return now != nullptr &&
           (Outbid(MeaningsOf(kFunctionsByName, word.text, places, true), now) ||
            AnyOf(now, [&](const Meaning& one) { return LostColumn(one) && MayUseObject(one); }));
  }

  // Words such as IN stand for operators too, so these go by the changes and not by the text.
  bool HadOtherOperators() {
    if (!AnyNow(kOperatorsFrom, kFirstUserOid, IsNewer) && !AnyThen(kOperatorsFrom, kFirstUserOid, IsGone))
      return false;
    if (Tree() != nullptr) {
      return MayUse([&](uint32_t oid) {
        return passed_.Ask(uint64_t{oid} << 8 | kOperator, "", [&] { return IsOperatorWithRival(oid); });
      });
    }
    return AnyThen(kOperatorsFrom, kFirstUserOid, [&](const StoredRow& row) {
      return IsGone(row) && strstr(text_, As<Named>(row).name.data()) != nullptr &&
             Outbid(OperatorsNamed(NameOf(row), GetActiveSnapshot()), OperatorsNamed(NameOf(row), nullptr));
    });
  }

  // A cast has no name, and may be implicit. An explicit one shows by its target, except that to_jsonb and
  // its like look for one from a type that is not built in.
  bool LostCast() {
    return AnyThen(kCastsFrom, kFirstUserOid, [&](const StoredRow& then) {
      const auto& cast = As<Cast>(then);
      const auto same = [&](const StoredRow& now) {
        return Agree(kCastsFrom, then, now,
                     {"castsource", "casttarget", "castfunc", "castcontext", "castmethod"});
      };
      return IsGone(then) && StillExists(cast.source) && StillExists(cast.target) &&
             !AnyNow(kCastsFrom, kFirstUserOid, same) && MayUseType(cast.source) &&
             (cast.source >= kFirstUserOid || !Says(kCastsFrom, then, "castcontext", 'e') ||
              MayUseType(cast.target));
    });
  }

  const char* text_;
  const void* query_;
  const char* tree_ = nullptr;
  std::span<const uint32_t> oids_;
  const Word* words_ = nullptr;
  const Place* path_ = nullptr;
  Passed passed_;
};

// After an error, the memory goes with its parent.
bool Examine(const char* text, const void* query, auto test) {
  constexpr size_t kFirstBlock = 8 << 10;
  constexpr size_t kLargestBlock = 8 << 20;
  if (text == nullptr || !KeepsOneSnapshot()) return false;
  void* const memory =
      AllocSetContextCreateInternal(CurrentMemoryContext, "pgdiode names", 0, kFirstBlock, kLargestBlock);
  void* const outer = std::exchange(CurrentMemoryContext, memory);
  Statement statement(text, query);
  const bool differs = test(statement);
  CurrentMemoryContext = outer;
  MemoryContextDelete(memory);
  return differs;
}

// One with settings of its own is never inlined, and may have another search path.
bool BodyDiffers(const StoredRow& function) {
  constexpr uint32_t kSql = 14;  // From catalog/pg_language.dat.
  const uint32_t language = As<Function>(function).language;
  if ((language != kSql && language != get_language_oid("plpgsql", true)) ||
      WithText(kFunctionByOid, function, "proconfig", [](const char* text) { return *text != 0; }))
    return false;
  return WithText(kFunctionByOid, function, "prosrc", [&](const char* body) {
    return *body != 0 && Examine(body, nullptr, [&](Statement& words) {
      return language == kSql ? words.MeantOtherThings(kBody) : words.MeantOtherType();
    });
  });
}

}  // namespace

bool MeantOtherThings(const char* statement, const void* query) {
  return Examine(statement, query, [](Statement& words) { return words.MeantOtherThings(kStatement); });
}

bool MeantOtherTable(const char* statement) {
  return Examine(statement, nullptr, [](Statement& words) { return words.MeantOtherTable(); });
}

// Some callers ask for each row.
bool BodyMeantOtherThings(uint32_t function) {
  if (function < kFirstUserOid || !KeepsOneSnapshot()) return false;
  return Passed().Ask(uint64_t{function} << 8, "",
                      [&] { return AnyNow(kFunctionByOid, function, BodyDiffers); });
}

}  // namespace pgdiode
