// Fails the queries that depend on a locale which this machine has in another form than the plant.
#pragma once

#include <array>
#include <string_view>

#include "pgext/compat/server.h"

namespace pgdiode {

// The mirror closes a database that uses such a collation, but only once it has looked at its catalogs again.
void RefuseUnlikeCollations(List* range_table);

Datum CheckMoneyFormat(FunctionCallInfo call, PGFunction stock);
Datum CheckNumberPattern(FunctionCallInfo call, PGFunction stock);
Datum CheckTimePattern(FunctionCallInfo call, PGFunction stock);

// The built-in functions that read lc_monetary, lc_numeric or lc_time, and what replaces each. They are the
// callers of PGLC_localeconv() and cache_locale_time().
struct FormatFunction {
  std::string_view name;
  Datum (*replacement)(FunctionCallInfo, PGFunction);
};
inline constexpr auto kFormatFunctions =
    std::to_array<FormatFunction>({{"cash_in", CheckMoneyFormat},
                                   {"cash_out", CheckMoneyFormat},
                                   {"cash_numeric", CheckMoneyFormat},
                                   {"numeric_cash", CheckMoneyFormat},
                                   {"int4_cash", CheckMoneyFormat},
                                   {"int8_cash", CheckMoneyFormat},
                                   {"numeric_to_char", CheckNumberPattern},
                                   {"int4_to_char", CheckNumberPattern},
                                   {"int8_to_char", CheckNumberPattern},
                                   {"float4_to_char", CheckNumberPattern},
                                   {"float8_to_char", CheckNumberPattern},
                                   {"numeric_to_number", CheckNumberPattern},
                                   {"timestamp_to_char", CheckTimePattern},
                                   {"timestamptz_to_char", CheckTimePattern},
                                   {"to_timestamp", CheckTimePattern},
                                   {"to_date", CheckTimePattern}});

// Whether some format differs, and `function` is one of those. A JIT-compiled call would bypass its
// replacement.
bool MayNeedUnlikeFormat(Oid function);

}  // namespace pgdiode
