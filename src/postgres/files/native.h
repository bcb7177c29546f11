#pragma once

#include "postgres/wal/native.h"
