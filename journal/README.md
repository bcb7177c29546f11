# The journal

Each file records one design decision: the problem, the options that were tried with their numbers, and what failed.
A file describes the code as it was when it was written. [The manual](../README.md#manual) describes it as it is.
Where a later decision has replaced all or part of an entry, the list below says so.
[bugs/](bugs) has a short note on each bug that was found, and [the lessons](#lessons-from-the-bugs) sum those up.

## The ten that matter most

1. [Waves](planning-the-waves.md): each frame leaves with its parity in waves that no one burst can all take, since nothing can be asked for again.
2. [Blends](blends.md): the log is sent again at many ages, XORed together, so that an outage heals in less time than it lasted.
3. [Never harm the plant](never-harm-the-plant.md): the sender gives up WAL before it lets the plant's disk fill or its commits wait.
4. [Proof of one history](proof-of-one-history.md): two stretches of WAL are one history only if a commit proves it, so a restored plant is a fork.
5. [Doubt about the primary](doubt-about-the-primary.md): it ends by proof or by an operator's word, and never by a timer.
6. [One page map](one-page-map.md): the WAL says what each of a mirror's pages must be, and every read is checked against that.
7. [Rights by report](rights-by-report.md): a revocation counts when the plant reports it, and does not wait for replay.
8. [One definition for the hub](one-definition-for-the-hub.md): it answers as one PostgreSQL over the union would, which lets [one rule](pushdown-by-one-rule.md) say what runs on the mirrors.
9. [The vault](the-vault.md): signed WAL and snapshots of changed pages give any past moment, with no work on the plant.
10. [History by days](history-by-days.md): years of readings are cut by time from restored moments, and never by what the plant drops.

## Lessons from the bugs

Each page gives an area's kinds of bug, their common cause, the rule that ends them, and the notes that show them best.
A note describes its fix as it was made, and a later rule may have replaced that fix.

- [Forks, failovers and clones](lessons/one-history.md)
- [Status and clocks](lessons/status.md)
- [Spools and repair](lessons/spools-and-repair.md)
- [The sender on the plant](lessons/the-plant.md)
- [Copies and reseeds](lessons/copies-and-reseeds.md)
- [A mirror's files](lessons/pages.md)
- [Readers and replay](lessons/readers-and-replay.md)
- [Rights and keys](lessons/rights-and-keys.md)
- [The hub](lessons/the-hub.md)
- [The past, exports and proofs](lessons/the-past.md)
- [Commands and configuration](lessons/commands.md)
- [Tests and checkers](lessons/tests.md)

## The link and its codes

- [Planning the waves](planning-the-waves.md)
- [Early waves, and counting a flood once](early-waves.md)
- [The order of waves](the-order-of-waves.md). *Partly superseded:* [a later planner](planning-the-waves.md) chooses the waves, and [blends](blends.md) do most of the repair.
- [Waves, or a sliding fountain](waves-or-a-sliding-fountain.md)
- [Plain repair against the XOR of several ages](blends.md)
- [The RaptorQ solver](raptorq-solver.md)
- [The Reed-Solomon decoder](reed-solomon-decoder.md)
- [Packing the WAL](packing-the-wal.md)
- [Packing for thin links](packing-for-thin-links.md)
- [Fair shares of one fibre](fair-shares.md). *Partly superseded:* shares of live frames now [follow each historian's usual rate](a-sender-short-of-cpu.md). [Repair follows its rate too](what-a-log-needs.md).
- [What a log needs comes before any extra](what-a-log-needs.md). *Partly superseded:* where blends need the room, frames now take [joint waves](joint-waves.md).
- [Extras take CPU as well as the link](a-frugal-sender.md)
- [Symbols wait on disk](symbols-wait-on-disk.md). *Partly superseded:* live frames first [gather in memory](the-corporate-path.md).
- [Measuring and forecasting a link that cannot answer](commissioning.md)
- [Planning from the plant's own WAL](planning-from-the-plants-wal.md)
- [Reading through a receiver](reading-through-a-receiver.md)

## The sender and the plant

- [Never harm the plant](never-harm-the-plant.md)
- [What the plant has confirmed](what-the-plant-has-confirmed.md)
- [Sending a frame before its fsync](send-before-fsync.md)
- [A spare sender, and a second fibre](spare-sender.md)
- [200 historians within twice the limit](two-hundred-within-twice-the-limit.md): the same after the work on speed, and what stands in the way.
- [Where the time goes in 0.6.0](where-the-time-goes-in-0.6.0.md): 200 historians on 16 machines, beside the limits of that hardware.
- [Many historians in one process](many-historians-in-one-process.md)
- [The sender's open files](the-senders-files.md)
- [The sender's memory](the-senders-memory.md)
- [Two hundred historians](two-hundred-historians.md)
- [Logins to 200 remote plants](logins-to-remote-plants.md)
- [A sender that is short of CPU](a-sender-short-of-cpu.md). *Partly superseded:* frames are now [packed by age](the-oldest-wal-first.md).
- [The oldest WAL first, and a cheaper sender](the-oldest-wal-first.md)
- [The memory of 200 historians](the-memory-of-200-historians.md)
- [WAL that rots before it is signed](rotten-wal.md)
- [Spools that hold only seconds of the link](small-spools.md). *Partly superseded:* the sender no longer waits for repair, since [the slot keeps that WAL](the-slot-keeps-unrepaired-wal.md).
- [Quotas that are too small](quotas-that-are-too-small.md). *Partly superseded:* [a receiver borrows room](a-receiver-borrows-room.md), and [the slot keeps what a flood evicts](the-slot-keeps-unrepaired-wal.md).
- [WAL since a promotion, for a sender that has lost its disk](backfill.md). *Partly superseded:* a new sender now [sends all the WAL that the plant has](slots-on-standbys.md), and not only that since a promotion.
- [Slots on standbys](slots-on-standbys.md)
- [A slot keeps WAL that has had no repair](the-slot-keeps-unrepaired-wal.md). *Partly superseded:* [WAL is owed](wal-that-is-owed.md) for a whole sized outage, and the backfill has its own connection.
- [WAL that is owed](wal-that-is-owed.md)
- [A quiet receiver and mirror](a-quiet-receiver-and-mirror.md)
- [A link without locks, and a sender that sleeps](a-link-without-locks.md)
- [A receiver borrows room](a-receiver-borrows-room.md)
- [When a subscription is current](current-subscriptions.md)

## Lag

- [The first mirror](first-mirror.md). *Superseded:* it is the baseline, and [Performance](../docs/performance.md) has the present figures.
- [From commit to visible](from-commit-to-visible.md)
- [No timer on the way](no-timer-on-the-way.md)
- [From a receiver's socket to the standby](the-corporate-path.md). *Partly superseded:* a mirror now [fetches each byte once](fetching-each-byte-once.md).
- [Fetching each byte once](fetching-each-byte-once.md)
- [The disk off the live path](disk-off-the-live-path.md)
- [Replay first at the disk](replay-first-at-the-disk.md)
- [A database beyond memory, side by side with 0.4.0](beyond-memory-side-by-side.md)
- [Looking ahead in the WAL](looking-ahead.md)
- [Measuring lag](measuring-lag.md)
- [Release 0.6.0 on separate machines](release-0.6.0-on-separate-machines.md)
- [Earlier measurements](earlier-measurements.md). *Superseded:* [Performance](../docs/performance.md) has the present figures.

## One history, and its age

- [One run is one history](one-run-is-one-history.md). *Partly superseded:* [only a commit](proof-of-one-history.md) now joins two runs.
- [Proof of one history](proof-of-one-history.md). *Partly superseded:* [slots on standbys](slots-on-standbys.md) replaced the proof by a checkpoint.
- [Two plants](two-plants.md)
- [What no node can know of a clone](what-no-node-can-know-of-a-clone.md). *Partly superseded:* [a sender names its machine](a-sender-names-its-machine.md), which exposes most clones.
- [Doubt about the primary](doubt-about-the-primary.md)
- [A sender names its machine](a-sender-names-its-machine.md)
- [No disk is a witness](no-disk-is-a-witness.md)
- [What "live" means](what-live-means.md). *Partly superseded:* [no disk is a witness](no-disk-is-a-witness.md) replaced its rules for opening.
- [Delay or skew](delay-or-skew.md)
- [Falling back to the freshest mirror](the-freshest-mirror.md)

## Base copies and a mirror's files

- [Copies that resume, and patches that cost what changed](copies-that-resume-and-patch.md)
- [Copies that cannot be right](copies-that-cannot-be-right.md)
- [A copy on disks](a-copy-on-disks.md)
- [WAL that waits on the mirror](wal-that-waits-on-the-mirror.md)
- [Where an empty mirror builds from](where-an-empty-mirror-builds-from.md)
- [The silence of a reseed](the-silence-of-a-reseed.md)
- [Tablespaces stay inside the mirror's directory](tablespaces.md)
- [The mirror's own files](the-mirrors-files.md). *Partly superseded:* pages are [checked before their first use](checks-before-first-use.md), against [one page map](one-page-map.md).
- [Older files that passed](older-files-that-passed.md)
- [A sound mirror called itself damaged](no-false-alarm.md)
- [Proving the content of pages](proving-content.md)
- [Check before first use, or stay closed](checks-before-first-use.md)
- [Whatever took bytes from a page in doubt](what-took-bytes-from-a-page-in-doubt.md)
- [Files that forbid](bans.md)
- [Comparing the pages of BRIN and SP-GiST indexes](comparing-brin-and-spgist.md)
- [A record's blocks are found by id](blocks-by-id.md)
- [One page map in a file](one-page-map.md)
- [Sealing pages from memory](sealing-from-memory.md)
- [A pure plan for each start](a-pure-plan-for-each-start.md)
- [One copy format, checked as it arrives](one-copy-format.md)
- [Repair by the piece](repair-by-the-piece.md)
- [One WAL decoder, and one table for each major version](one-wal-decoder.md)

## The standby and its readers

- [The plant is the reference](the-plant-is-the-reference.md)
- [One extension, built against PostgreSQL's headers](one-extension.md)
- [Judging collations by the replayed catalogs](collations-by-the-replayed-catalogs.md)
- [Files that change under a snapshot](files-that-change-under-a-snapshot.md)
- [Readers against replay](readers-against-replay.md)
- [Room for replay](room-for-replay.md)
- [Telling stuck replay from slow replay](watching-the-standby.md). *Partly superseded:* [a worker](a-worker-observes-the-standby.md) replaced the polling by SQL.
- [Health is found by asking as a reader](asking-as-a-reader.md). *Partly superseded:* [a simpler rule](whose-trouble-it-is.md) says which failures count against a mirror.
- [Whose trouble it is](whose-trouble-it-is.md)
- [Ports for readers and archivers](ports-for-readers.md)
- [Carrying the plant's settings](the-plants-settings.md)
- [The plant's time zones and dictionaries](plant-time-zones-and-dictionaries.md)
- [What has not been compared](what-has-not-been-compared.md)
- [A worker observes the standby](a-worker-observes-the-standby.md)
- [One queue of restarts](one-queue-of-restarts.md)
- [Stand-in checkpoints](stand-in-checkpoints.md). *Partly superseded:* after a crash, replay now resumes at [a waypoint](waypoints.md).
- [Waypoints](waypoints.md)
- [Pages that replay needs](pages-that-replay-needs.md)
- [Late images](late-images.md)
- [A crash with a million hot leaves](a-million-leaves.md)
- [Only the map's half](only-the-maps-half.md)
- [A ring for vacuums](a-ring-for-vacuums.md)
- [One policy of admission, and one choice among runs](one-policy-of-admission.md)
- [Bounding a reader's memory](a-readers-memory.md)

## The hub

- [A wrapper for all historians](a-wrapper-for-all-historians.md). *Partly superseded:* [one definition](one-definition-for-the-hub.md) says what a hub answers, [one rule](pushdown-by-one-rule.md) what it sends, and [the operator](what-a-plant-may-lack.md) what a plant may lack.
- [Running a hub](running-a-hub.md)
- [The hub's key](the-hubs-key.md)
- [One definition for the hub](one-definition-for-the-hub.md)
- [Pushdown by one rule](pushdown-by-one-rule.md)
- [One moment for a statement, while the plant moves rows](one-moment-for-a-statement.md)
- [What a plant may lack](what-a-plant-may-lack.md)
- [Routed sessions](routed-sessions.md)
- [Families of tables](families-of-tables.md)
- [Changes beside a hub's readers](changes-beside-a-hubs-readers.md)
- [Keys on a hub](keys-on-a-hub.md)
- [Extracts through a hub](extracts-through-a-hub.md)
- [Disputed times](times-that-the-rules-dispute.md): a query fails only at the times for which the hub and a plant have other rules.

## Rights and keys

- [Who may enter where, and from when](who-may-enter-where.md). *Partly superseded:* [reports](rights-by-report.md) replaced its rule for revocations ahead of replay.
- [A reader that is made a superuser gains nothing](readers-gain-nothing.md)
- [Rights by report](rights-by-report.md). *Partly superseded:* [express reports](express-reports.md) no longer wait behind the log.
- [Auditing a commit before replay](auditing-a-commit-before-replay.md)
- [Changing keys with no back channel](changing-keys-blind.md)
- [Sealed exports](sealed-exports.md)
- [Telling a renewed account from a revoked one, ahead of replay](renewals-ahead-of-replay.md)
- [Express reports](express-reports.md)
- [Closing what the plant has dropped](closing-what-was-dropped.md)
- [What the sender cannot see](what-the-sender-cannot-see.md)
- [Rights after a fork](rights-after-a-fork.md)

## The past

- [The vault](the-vault.md)
- [Rebuilding a plant](rebuilding-a-plant.md)
- [A server of the past](a-server-of-the-past.md)
- [A vault of every history](a-vault-of-every-history.md)
- [Years of readings, in Parquet](history-in-parquet.md)
- [History by days](history-by-days.md). *Partly superseded:* closed days now [follow the plant](which-days-have-changed.md).
- [History in SQL](history-in-sql.md). *Partly superseded:* a new history now [waits for its siblings](which-days-have-changed.md#a-history-that-began-later).
- [Which days have changed](which-days-have-changed.md)
- [Retention, correction or move](retention-correction-or-move.md)
- [History and rewritten columns](history-and-rewritten-columns.md). *Partly superseded:* [all closed days](what-a-kept-column-means.md) are now compared.
- [What a kept column means](what-a-kept-column-means.md)
- [The past through a hub](the-past-through-a-hub.md)
- [A vault waits for repair after a fork](a-vault-waits-for-repair-after-a-fork.md). *Partly superseded:* an ended period now takes [WAL that comes late](wal-that-comes-late.md).
- [WAL that comes late](wal-that-comes-late.md). *Partly superseded:* a history with no free number now becomes [a branch](a-recorder-without-clocks.md#branches).
- [A recorder without clocks](a-recorder-without-clocks.md)

## Running a site

- [A whole site from one file](one-file-for-a-site.md)
- [The site file's serial](the-site-files-serial.md)
- [Upgrading to 0.6.0](upgrading-to-0.6.0.md)
- [Plants on other systems](other-systems.md)
- [Silence on a dashboard](silence-on-a-dashboard.md)
- [The fleet page on a slow connection](the-fleet-page-on-a-slow-connection.md)

## Tests and reviews

- [The simulator](simulator.md)
- [An honest test diode](an-honest-test-diode.md)
- [A lab that root can run anywhere](a-lab-for-root.md)
- [Faults without privilege](faults-without-privilege.md)
- [A checker that knows only SQL](history-checker.md)
- [Judging forks and silence](judging-forks-and-silence.md)
- [First copies under churn, and what else the fault runs excused](first-copies-under-churn.md)
- [The tests on two cores](tests-on-two-cores.md)
- [A source tree that stays in order](a-tree-that-stays-in-order.md)
- [A second look at wrong answers and false alarms](a-second-look.md)
- [Reading the code against its sources](reading-against-the-sources.md)
- [The manual's exceptions](the-manuals-exceptions.md). *Partly superseded:* [Limits](../docs/limits.md#where-an-answer-can-be-wrong) has the exceptions that are left.
- [Labs that start faster](fast-labs.md)
- [Checks that fit in 15 minutes](fast-checks.md)
- [Checking release 0.5.0](checking-release-0.5.0.md)
- [What the fixes after 0.5.0 cost](what-the-fixes-cost.md)
- [Checking release 0.6.0](checking-release-0.6.0.md)
