#include "pgext/plant_libraries.h"

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

namespace pgdiode {

void LoadPlantLibraries() {
  BulletinPage* const bulletin = BulletinOfMirror();
  List* names = NIL;
  if (bulletin == nullptr || !SplitDirectoriesString(pstrdup(shared_preload_libraries_string), ',', &names))
    return;
  for (int place = 1; place < list_length(names); ++place) {
    bulletin->loading_library = place;
    load_file(static_cast<const char*>(list_nth(names, place)), /*restricted=*/false);
  }
  bulletin->loading_library = 0;
}

}  // namespace pgdiode
