# Reading through a receiver

## The problem

A mirror at a gap needs WAL that its receiver has no room for: an export, or what a larger peer still holds. Release 0.4.0 passed such WAL
through the full spool, in a window of an eightieth of the quota. The receiver had to guess who was reading the window, move it on, go back
for a mirror that had paused, and keep a window for each of two mirrors that were apart. Nine entries in `bugs/` are faults of that window.
Two were still open: a mirror said `halted` while the window stood still, and `import` exited 0 when it knew nothing of a peer's mirrors.

The cause is one: WAL that is only passing through was stored, so its readers had to share a place and a pace.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A mirror connects to `import` itself, as one more of its sources | The opening rule rests on this: whatever a mirror has shown, one of its receivers was told of it or served it. `import` exits, and its record goes with it, so mirrors would need a second protocol to state WAL before they take it. `import` would also need a port that the firewalls admit, and mirrors of 0.4.0 could not use it |
| A mirror learns its receivers' peers, and connects to them | The opening rule would have to wait for each of those too. A mirror that lists one receiver often cannot reach the others, as at a second site, and it would then stay closed where 0.4.0 opens. A peer's address need not mean the same on the mirror's machine |
| `import` on each mirror's machine | It is the least code. But the manual's command would no longer work, and the file would be carried once for each mirror |
| A second spool for exports, outside the quota | A receiver's disk is sized for its quota, and an export is needed when the gap is larger than that |
| The receiver opens the export's file | Its service is confined, and cannot read removable media. The file may be gone before a mirror has read it |
| **The receiver offers that WAL in its catalog, and forwards each fetch of it** | Chosen |

## The design

`Upstreams` lists what peers and running imports hold. A fetch that the spool cannot answer goes to one of them, and the reply goes back
unstored. Each mirror so reads at its own position and pace, by the code that reads any other WAL. No mirror changed, and those of 0.4.0 gain the same.
The receiver notes what it served as for any fetch, so the opening rule is untouched.

`import` keeps its connection open and answers fetches from the file. The receiver first stores what fits in seven eighths of its target, since
that needs no mirror to be running. It makes room only from WAL and copies that precede the export and that no mirror needs.

A peer's WAL is offered only below what the receiver can still collect. Otherwise a frozen peer could hold a live fetch for 5 s.
It is offered only to mirrors, and forwarded only once, or two peers would offer each other's evicted WAL for ever. So a peer's peer is not reached.

`KnownMirrors` was to go, and stayed. A true exit code needs the position of every mirror, and a receiver that lives off this one need not be in its
`channel.peers`, so there is nobody to ask. It no longer steers eviction. A silent mirror now counts for a week, where it was 10 minutes:
an import that fails for a retired mirror has still served the others, and one that succeeds for a mirror under repair leaves it halted.

## What failed

- A run was vouched for before it was on offer, and the roll forgot it at once. Mirrors then ignored any export of which nothing was stored.
  The unit tests' mirror did not look at the roll, and the simulator does not judge a halt beside an export, so only real processes showed it. Both now have a case.
- The slack after an import was first a twentieth of the target. That is exactly the writers' ceiling, at which all of it would have been evicted at once.

## What is left

A gap still grows while its export is carried, for [the reason given before](bugs/an-import-crawled-beside-a-busy-plant.md). A halted mirror could keep
the WAL beyond its gap on its own disk. But it would later show WAL that no receiver had just served, which is the first option's difficulty again.
