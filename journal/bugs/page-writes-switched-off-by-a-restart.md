# `full_page_writes` was switched off unseen

**Found by** a model-run test of the standby. The plant was restarted with the setting off, and an older page put into a stopped mirror passed its check: 99 rows for 49.

**Cause.** The manifest excused a page from its check if the setting promised an image of it, and knew the setting only from `XLOG_FPW_CHANGE`. `StartupXLOG` changes it with no record.

**Fix.** The manifest goes by the records. A page's first change after the last checkpoint either has an image or has not, whatever the setting is. That covers a promoted server too, which logs images by an older redo point.
The next checkpoint's redo point is not known until it ends, so the setting still matters. It is now read from each checkpoint, and after a restart or promotion it counts as off until a table's or B-tree's image shows otherwise.

Counting it as off until the next checkpoint was rejected: at peak that would hold gigabytes of steps.

**Cost.** One more comparison for each page that a record names.

**Tests.** `ComparisonTest.APageWithNoImageSince...` and `AfterARestartOnlyAnImage...`, and the test of a restart without page images in `tests/e2e/bugs`.
