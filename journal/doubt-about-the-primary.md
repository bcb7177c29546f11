# Doubt about the primary

## The problem

Two listed servers take writes. That is a failover whose old primary runs on, or a drill, and the sender cannot tell which. Release 0.5.1 made mirrors `stale`, but let the doubt expire.
Tests on real servers showed mirrors `live` on the wrong one in four ways, and one outage:

| Case | Cause |
|---|---|
| The new primary is down for 15 s | The sender forgot it, and vouched for the old one |
| The plant is down for 15 s during a drill | The same, the other way round |
| The synchronous standby is promoted for a drill | "The old one cannot commit" counted as proof |
| For 2 s after a promotion, or 12 s behind some addresses | Looks were 2 s or 10 s apart, and waited a second for stragglers |
| A long drill that began while the sender was down left a gap | Both servers continued the log, so neither was read |

## Options

| Option | Outcome |
|---|---|
| A longer timer | Not built. A server can be away for longer than any |
| `stale` until the loser is a standby again, or is taken off the list | Tried with two lines changed. It ended the first and third cases, but a drill's server that is left switched off then needs somebody at the plant |
| **The same, but the doubt crosses the link, and `name-plant` also settles it** | Chosen |

The operator's word cannot reach the sender. So the sender must ship *some* server in doubt, and the two decisions come apart:

- **What to ship** may go by timers and guesses, since a wrong one costs only a base copy. The 15 s and the test of whether a server can commit live on there.
- **What is live** goes by proof or by the operator. The ledger keeps the rivals, and each beacon carries an id for the doubt.

The id is a checksum of where the timelines that are passed over began. So a restart of the sender or the plant, and a spare's takeover, keep it, and one command lasts. A turn to the other server or a second drill changes it.
The roll keeps only the last id that was settled, or an earlier word for one server would outlive a later word for the other.

A run used to go on across a failover, and mirrors follow their own run with no question. So the sender begins a new run when it turns to another server in doubt, and nobody vouches for that run.

## Looking sooner

We first meant to date each beacon by the last finished look at all servers. But a look at a host that is switched off takes 6 s, and must not make mirrors `stale`. Once an unanswered look counts as finished, the date says nothing.
Instead every address is asked once a second, a look ends at the first new writer, and the sender stops vouching before it judges. Asking a primary on the sender's own machine is left out: no network can turn that address, and a process with
a hundred such historians would log in a hundred times a second.

## Wrong guesses

- That "WAL of the newer server was shipped" is always proof. It is not if that WAL was shipped in doubt, so it never deposes a remembered rival.
- That a server whose stream is still open takes writes. A machine that loses power leaves its stream open for 10 s, and that ordinary failover would have needed a command. It counts only if it answers after the other was seen.
- That the older of two servers which both continue the log is always the better guess. With a spare, each sender could then work from a server of its own, so such a sender first looks for its partner.
- That to withhold the word for such a run was enough. In the simulator a mirror then waited for good, since the sender still offered that run's WAL for repair. It no longer counts as repairable.

## What no sender can know

A standby that has all that was shipped is promoted while the primary is down or out of reach. The sender gets the same answers, byte for byte, in a failover and in a drill, and a failover must need no command.
The same holds if both took writes only while the sender was down. And a promoted standby that the sender cannot reach looks like one that is switched off.

## A spare that missed the drill

In a model-run trial on PostgreSQL 14 and 18, three servers went through switchovers, power cuts and returning primaries with no alarm and no command. It found two faults, both with a spare sender.

**A spare that never saw both servers ended the doubt by taking over.** Its beacons had no doubt, and the corporate side went by the last beacon.

| Option | Outcome |
|---|---|
| Pass the doubt in the senders' notices | They are full, and a spare that is down reads none |
| Store it on the plant, in the name of an empty slot | Not built. It needs a free slot on every server, the drill's too |
| The roll remembers which machine has the doubt | Not built. An empty disk on that machine would end it, and a spare that did see it end could not |
| **The roll remembers the doubt's id, and beacons list the last four ids that their sender has ended or replaced** | Chosen |

An id can come again, as when the sender turns back to a server. So the open ids are no set that only grows. The roll counts its changes to them, the higher count wins a merge, and the next beacon corrects a wrong winner.
`name-plant` on such a spare also settles the open doubt in which the same life of the primary was shipped, so that the first sender's return needs no second command.
Only beacons that stream open a doubt. A sender that is cut off from the plant would otherwise open its old one again after each command.

What is left is a doubt that never crossed the link, because the fibre was cut or the sender shipped neither server, and whose sender has died since. Nobody who is heard has then seen both.

**A spare that was down as a drill began shipped nothing.** Both servers continued its log, and it did not guess. It now joins the server on whose roster its partner stands.
We had meant to go by the partner's slot, but that is idle whenever a backlog pauses the stream. With no partner on any roster for 5 s it takes the oldest, or a drill that began while both senders were down would need somebody at the plant.
A partner that comes later joins it there, even if its own log went the other way.

## The simulator's excuse

The checker allowed `two_plants` as soon as a sender had seen the old primary take writes, which covered `TheOldPrimaryComesBackAndThePlantRestarts`.
It now allows that only if the sender had shipped no WAL of the new one by then. The 20 seeds of that case passed with no change to the product.
