// The planner's headers, and small helpers for the rest of this directory.
#pragma once

#include <span>
#include <type_traits>
#include <utility>

#include "pgext/compat/server.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_type.h>
#include <mb/pg_wchar.h>
#include <nodes/extensible.h>
#include <nodes/makefuncs.h>
#include <nodes/nodeFuncs.h>
#include <optimizer/optimizer.h>
}

namespace pgdiode::kept {

inline constexpr int64 kEpochDays = POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE;
inline constexpr int64 kEpochMicros = kEpochDays * USECS_PER_DAY;

// A node as one of its base or derived types.
template <typename T = Node>
T* As(const void* node) {
  return static_cast<T*>(const_cast<void*>(node));
}

template <typename T>
T* CopyOf(const T* node) {
  return static_cast<T*>(copyObjectImpl(node));
}

template <typename T = Node>
std::span<T*> Items(const List* list) {
  return {list == NIL ? nullptr : As<T*>(list->elements), static_cast<size_t>(list_length(list))};
}

// Zeros, in the current memory context.
template <typename T>
std::span<T> Allocate(size_t count) {
  static_assert(std::is_trivially_destructible_v<T>);
  return {static_cast<T*>(palloc0(count * sizeof(std::array<T, 1>))), count};
}

inline Node* Unlabelled(Node* node) {
  while (IsA(node, RelabelType)) node = As(As<RelabelType>(node)->arg);
  return node;
}

// `walk` is given a callback and its context, as one of PostgreSQL's walkers takes them.
template <typename Test>
bool Walk(const auto& walk, Test test) {
  bool (*const typed)(Node*, void*) = [](Node* node, void* context) {
    return node != nullptr && (*static_cast<const Test*>(context))(node);
  };
#if PG_VERSION_NUM >= 160000
  return walk(typed, As<void>(&test));
#else
  return walk(reinterpret_cast<bool (*)()>(reinterpret_cast<void (*)()>(typed)), As<void>(&test));
#endif
}

// Whether `test` holds for a child of an expression or a Query. `flags` are those of query_tree_walker().
bool AnyChild(Node* node, const auto& test, int flags = 0) {
  return Walk(
      [&](auto callback, void* context) {
        return IsA(node, Query) ? query_tree_walker(As<Query>(node), callback, context, flags)
                                : expression_tree_walker(node, callback, context);
      },
      test);
}

// Fails the statement, in a way that has a hub ask another mirror.
[[noreturn]] void Refuse(const char* message, const char* hint);

}  // namespace pgdiode::kept
