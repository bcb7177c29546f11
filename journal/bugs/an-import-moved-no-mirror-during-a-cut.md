# An import moved no mirror during a cut

**Found by** a model-run test of the manual's procedures.

**It showed** as "Imported", and a mirror that stayed where it was for as long as the fibre was cut.

**Cause.** The mirror waited for the run that it had last heard, since nothing told of a hole in that.

**Fix.** A run that was signed later, and is vouched for, stands in where that one ends. It costs nothing.

**Test.** `test_an_import_moves_the_mirror_while_the_fibre_is_cut`.
