// Carries out a plan on the symbols' bytes.
#pragma once

#include <span>

#include "codec/coding/raptorq_plan.h"
#include "codec/coding/symbol_array.h"

namespace pgdiode::raptorq {

// Computes all L intermediate symbols.
SymbolArray Intermediates(const Plan& plan, const Kernels& kernels);

// Computes the source symbols listed in `missing`, into their places in `block`.
void Rebuild(const Plan& plan, std::span<const uint32_t> missing, MutableBytes block, const Kernels& kernels);

}  // namespace pgdiode::raptorq
