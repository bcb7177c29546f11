# Planning from the plant's own WAL

## The problem

`pgdiode plan` took a WAL rate, and assumed that commits never pause: one for each 200 bytes, up to 1,000 a second. Each frame takes whole symbols of 1,408 bytes.
A site that writes 2,000 readings a second in two commits made 1,241 MB of WAL an hour and 51 MB of spool. The forecast was 5,100 MB. With the same readings in 100 commits it was 6 times too high.

## Options

| Option | Forecast over the real spool |
|---|---|
| Another default. One commit for each 2 kB | 17 with two commits a second, and about 1 with 100 (computed). Those two spools differ 16 times, so no default fits both |
| `--commits-per-s` | About 3.5 with two commits (computed). That load packs 23 times and not 7, and nobody knows their packing |
| **`--wal-dir`: cut the plant's newest WAL at its commits, and pack it with the real packer** | 0.95, 0.93 and 1.07 with 20, 1,000 and 20,000 readings in a commit |

All three are in the product, since a plant that is still being planned has no WAL. The report begins with the load that it assumes.
The default is the smallest commit at which a spool stays under the raw WAL. It is too low for a plant that commits each reading by itself, by up to seven times (computed). A sender warns if its quota then proves too small.
