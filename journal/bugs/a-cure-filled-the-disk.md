# A reseed or a patch filled the disk

**Found by** a model-run test of base copies, in two ways. A reseed from an old copy of 23 MB grew to 300 MB and killed the standby in service. A patch on a tight disk took the standby's reserve, so replay never began.

**Cause.** Room was judged once, by the copy's size, and without the reserve.

**Fix.** The room that a build sees is what lies above the standby's reserve. A copy counts with the WAL since, up to the size of the database in service, and a patch with its WAL.
Since no estimate is sure, a build or a staged database beside one in service is also given up when 32 MB are left.

Taking the old database's size outright was rejected: a plant that has shrunk could then never be reseeded.

**Cost.** A reseed asks for up to 512 MB more.

**Tests.** `test_a_reseed_with_no_room_leaves_the_database_live` and `test_a_patch_on_a_tight_disk_does_not_close_the_mirror`.
