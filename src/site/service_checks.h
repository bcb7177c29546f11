#pragma once

#include "site/site_plan.h"

namespace pgdiode {

// Fails if a service lacks a required setting, or two want the same port, directory or name.
Result<> CheckServices(const SitePlan& plan);

}  // namespace pgdiode
