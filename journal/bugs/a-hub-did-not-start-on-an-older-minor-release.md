# A hub did not start on an older minor release

**Found by** a model-run installation of the package on a Debian 12 that `debootstrap` had just made.

**How it showed.** That system had PostgreSQL 15.18, and the package was built with the headers of 15.20. Mirrors worked. A hub failed with `undefined symbol: heap_datum_check`, also after an upgrade from 0.5.1.

**Cause.** `heap_getattr()` is inline, and calls that function in the later headers. A mirror's extension had met the same trap, but only a comment there said so, and the hub's test named one other symbol.
The tests of the package boot a copy of the build's own machine, so their server is never older than the headers.

**Fix.** The routes' code uses `SPI_getbinval()`. Of the 45 symbols that 15.20 exports and 15.18 does not, neither library now needs any.

**Test.** `tests/e2e/hub/test_older_minor_release.py` now covers both libraries. It knows only the symbols that have been added so far, so compare `nm` of an older server before a release.
