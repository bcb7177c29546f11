# The manual's exceptions

Release 0.3.0 excused many ways to a wrong answer, a loss or a leak. Each was asked one question: are there two worlds that look the same to every node,
byte for byte, and need different answers? If not, it can be fixed. This page sorts them. [Limits](../docs/limits.md#where-an-answer-can-be-wrong) has those that are left.

## Fixed

| Exception | Fix |
|---|---|
| Damage was served until it was found, a lost write needed three mirrors, and `pg_subtrans` could show part of a transaction | [Each read is checked](bugs/a-standby-believed-its-disk.md) |
| Mirrors served pages in doubt, and damage that they shared | [They are withheld](bugs/a-page-in-doubt-was-served.md), and [do not spread](bugs/a-doubted-page-spread.md) |
| A patch kept hints, and had no checksum | [Hints](bugs/old-hints-survived-a-patch.md), [checksum](bugs/a-stored-patch-had-no-checksum.md) |
| Patches and resumed copies proved no pages | [Their digests are compared](bugs/patches-proved-no-pages.md) |
| A wrong visibility bit in the plant's WAL counted until the standby wrote that page | [A map is trusted once it is judged](bugs/a-wrong-bit-in-the-wal-counted.md) |
| Later WAL excused such a bit, and old pages of `pg_xact` were believed | [A verdict waits for replay](bugs/later-wal-excused-a-wrong-bit.md), and [each start checks the logs](bugs/an-old-page-of-pg-xact-was-believed.md) |
| A fork in the second that a power cut took | [WAL is synced before it is shown](bugs/a-power-cut-took-what-was-shown.md) |
| A run that nobody vouched for was lost | [A later run proves it](bugs/wal-that-could-be-proven-was-shunned.md) |
| A delay that stood as a spare took over, and the state of a suspended machine | [The delay is kept](bugs/a-takeover-hid-a-delay.md), and [`live` expires](bugs/live-was-an-order-that-could-be-lost.md) |
| Zones outside 1970 to 2040, and those missing from `pg_timezone_names` | [The plant's answer, or an error](bugs/zone-files-that-are-not-compared.md) |
| A superuser's function ended all sessions, or read the key file | [It gets an error](bugs/a-superusers-function-and-files.md) |
| Simulator seeds with a nearly full receiver, a takeover, and a forgotten run | [One](bugs/a-nearly-full-receiver-never-filled-a-hole.md), [two](bugs/a-takeover-was-called-two-plants.md), [three](bugs/a-receiver-forgot-a-run-that-came-back.md) |

## Two worlds

| Exception | One world | The other, which looks the same |
|---|---|---|
| A clone that is heard alone, or one with the primary's or the sender's memory | The plant was restarted or resumed, and is the real one | A copy of the same disks, memory and keys was started, and the original is not heard |
| A clone's run that an earlier release stored | That run was the plant's | It was a clone's, and that release noted nothing of it |
| A machine that is restored with its memory, while its peers and the plant are silent | It was paused, and shows all that it ever showed | It ran on after the snapshot, and showed more |
| A delay that cannot be seen | The link is prompt, and the plant's clock is right | The link has always been 5 s slow, and that clock 5 s ahead |
| Rows that a restore or an asynchronous failover took from the plant | The plant is silent and still has them | It is silent and has lost them. Once the fork is heard the mirror halts, and to take rows back would be to go back in time |
| Damage from before checking, or a lone plant's lost write | The page is as its writer left it | It is older, with a right checksum, and the WAL that shows so is gone |
| An extension's own kind of page, as it is first found | Its bytes are what the extension wrote | They have rotted, and no record or checksum describes them |
| A wrong page with the right checksum and LSN, with no other witness | As above | As above |
| WAL with [no commit left to compare](bugs/wal-with-no-commit-to-compare-is-a-gap.md) | The plant went on | It was restored, and repeated the same load |
| A [spliced archive](bugs/an-export-signed-a-spliced-archive.md) that no sender has read | The segment is the plant's | It is another server's, with records at the same positions |
| A [recording](bugs/a-recording-passes-for-a-second-plant.md) that no node has heard | A clone is sending | Somebody plays back what one sent |
| A [stolen key](bugs/a-mirrors-key-makes-a-receiver.md), or an operator's word | The node or the operator speaks | Somebody with the same key does |
| A revocation, or a lost password, while nothing crosses | The plant changed nothing | It revoked a reader. To shut everybody out in each silence would end the stale answers that are promised |
| [Dictionaries and the command line](plant-time-zones-and-dictionaries.md), from another machine | They are as the mirror's | They differ in a word or a name that the sender did not try |
| A [break beyond the sender's port](bugs/a-sender-with-a-dead-path-kept-the-work.md), or any outage, as the plant sees it | The packets arrive | They do not, and nothing comes back |
| A log whose ends are missing, as `verify` sees it | The log began and ended there | Its first or last files were removed |
| How any standby differs, as in a sequence's `last_value` | `nextval` was called once after the last record | It was called 30 times, which logs nothing |

## Costs, and not wrong answers

The slot's limit, the heartbeat's WAL, the time that a start takes, the link that a peak needs, and the whole cluster crossing all follow from shipping physical WAL with no way back.

## Could be fixed, and are not

| Exception | So far |
|---|---|
| Two histories that were shut down at one position in one second | Not tried. To call it unproven would cost a reseed at each switchover of a plant that archives, unless its standby keeps the segment before |
| A sibling's copy is not signed by the plant | It is [asked for only after the receivers](bugs/a-sibling-was-asked-before-the-receivers.md), but is still preferred to a long replay. It is now [compared with the plant's copy](bugs/a-siblings-copy-was-never-held-against-the-plants.md) that a receiver holds, but serves before that ends, and pages that have changed since are left to siblings |
| Mirrors of one user share memory | Not tried. It needs a superuser's function |
| Other kinds of index are held to 16 bits | Not tried |
| Time zones cross up to 100 s late | [Asking more often](bugs/zone-files-that-are-not-compared.md) would take a quarter of the plant's core |
| Whoever can write a logbook can rewrite its chain | Not tried. It needs a copy elsewhere |
| Lag under overload, in a reseed or on a thin link | Not tried |
