// libstdc++ 12's stable_sort calls a function that it has itself deprecated. clang-tidy 22 would report that,
// and Debian's would then have to read the file again.
#pragma once
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wdeprecated-declarations"
#include_next <bits/stl_tempbuf.h>
#pragma clang diagnostic pop
