# A start emptied a linked directory

**Found by** a model-run trial of the vault, and another of the operator's tools.

**How it showed.** With `data_dir/moments` a link to the vault's disk, a mirror's start deleted the vault and the operator's files.

**Cause.** The sweep of old servers listed through links, and removed every name.

**Fix.** `base/sweep.h` removes only names that match the caller's pattern. The sweeps of `moments`, the control socket, `pg_wal`, `pg_subtrans`, `pg_twophase`, a vault's drafts and the site's generated files use it. Behind a link, each mirror's servers get a directory of their own. A restore's work directory has a mark, since an operator can choose the same name. `Disk::Remove` follows no link, and now leaves a mount point as it is.
Four places still empty a directory without a pattern: a workshop, a copy's `pgdata`, a server of the past, and `--out` after a failure. The program has made each, or has found it empty.

**Test.** `LeftServersTest` and `SweepTest`.
