// PostgreSQL's headers, what differs between its major versions, and ways to use its lists and memory.
//
// PostgreSQL leaves a function by longjmp, so no object in the wrapper may need a destructor. Memory belongs
// to memory contexts, and sockets to the session.
#pragma once

#include <array>
#include <initializer_list>
#include <new>
#include <span>
#include <type_traits>

// The others need this one first.
extern "C" {
#include <postgres.h>
}

extern "C" {
#include <access/htup_details.h>
#include <access/transam.h>
#include <catalog/pg_type.h>
#include <fmgr.h>
#include <lib/stringinfo.h>
#include <libpq-fe.h>
#include <miscadmin.h>
#include <nodes/makefuncs.h>
#include <nodes/nodeFuncs.h>
#include <utils/array.h>
#include <utils/builtins.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/syscache.h>
}

#include "pgext/compat/error_domain.h"

// Arguments that later versions added to the functions that make paths.
#if PG_VERSION_NUM >= 170000
#define SINCE_17(argument) argument,
#else
#define SINCE_17(argument)
#endif
#if PG_VERSION_NUM >= 180000
#define SINCE_18(argument) argument,
#else
#define SINCE_18(argument)
#endif

namespace pgdiode::hub {

// `name` must be a literal.
inline MemoryContext NewMemoryContext(MemoryContext parent, const char* name) {
  return AllocSetContextCreateInternal(parent, name, ALLOCSET_DEFAULT_SIZES);
}

// These two allocate in the current memory context.
template <typename T>
std::span<T> NewArray(size_t count) {
  static_assert(std::is_trivially_destructible_v<T>);
  T* const items = static_cast<T*>(palloc(count * sizeof(std::array<T, 1>)));
  for (size_t i = 0; i < count; ++i) new (items + i) T();
  return {items, count};
}

template <typename T, typename... Arguments>
T* New(Arguments... arguments) {
  static_assert(std::is_trivially_destructible_v<T>);
  return new (palloc(sizeof(T))) T(arguments...);
}

// Replaces each that is not null by a copy in the current memory context.
inline void CopyStrings(std::initializer_list<const char**> strings) {
  for (const char** each : strings) {
    if (*each != nullptr) *each = pstrdup(*each);
  }
}

// Runs `cleanup` after `work`, even if that raises an error.
template <typename Work, typename Cleanup>
void Finally(const Work& work, const Cleanup& cleanup) {
  // Not inlined, so that none of their variables share a frame with setjmp.
  const auto call = [](const auto& function) __attribute__((noinline)) { function(); };
  PG_TRY();
  call(work);
  PG_CATCH();
  call(cleanup);
  PG_RE_THROW();
  PG_END_TRY();
  call(cleanup);
}

// `for (Var* var : Each<Var>(list))`. The list must not change meanwhile.
template <typename T>
class Each {
 public:
  struct Iterator {
    const ListCell* cell;
    T* operator*() const { return static_cast<T*>(cell->ptr_value); }
    void operator++() { ++cell; }
    bool operator==(const Iterator&) const = default;
  };

  explicit Each(const List* list) : list_(list) {}
  Iterator begin() const { return {list_ == NIL ? nullptr : list_->elements}; }
  Iterator end() const { return {list_ == NIL ? nullptr : list_->elements + list_->length}; }

 private:
  const List* list_;
};

inline List* ListOf(std::initializer_list<void*> items) {
  List* list = NIL;
  for (void* item : items) list = lappend(list, item);
  return list;
}

// A node as one of its base or derived types.
template <typename T = Node>
T* As(void* node) {
  return static_cast<T*>(node);
}

// Whether `test` holds for any child of `node`.
inline bool AnyChild(Node* node, bool (*test)(Node*, void*)) {
#if PG_VERSION_NUM >= 160000
  return expression_tree_walker(node, test, nullptr);
#else
  return expression_tree_walker(node, reinterpret_cast<bool (*)()>(reinterpret_cast<void (*)()>(test)),
                                nullptr);
#endif
}

inline bool IsOneOf(const char* word, std::initializer_list<const char*> words) {
  for (const char* each : words) {
    if (strcmp(word, each) == 0) return true;
  }
  return false;
}

// `words` is a list of C strings.
inline bool IsOneOf(const char* word, const List* words) {
  for (const char* each : Each<char>(words)) {
    if (strcmp(word, each) == 0) return true;
  }
  return false;
}

}  // namespace pgdiode::hub
