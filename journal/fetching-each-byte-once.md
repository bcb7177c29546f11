# Fetching each byte once

## The problem

A mirror asked every receiver for the next frame and took the first answer. That hid a dead or frozen receiver at no cost in time, but three receivers sent each byte three times.
Behind a line of twice the WAL's rate, lag grew without end. A receiver with no fibre did the same with its peers. Each batch also cost a round trip, and replay began only once all 4 MB of it had come.

Two more faults showed with distance. A mirror that seeds a sibling asked its other siblings about one MiB at a time, and the queue of restarts allowed one second for a connection and its answer together.

## Options

Only the chosen ones were built. The figures of the others are computed.

| Option | Verdict |
|---|---|
| Ask one receiver, and move on when the catalogs show that another has more | It needs no new message. But a frozen receiver costs 100 ms and more, and at 80 ms on a line of twice the rate each cycle takes 160 ms |
| Give each receiver a different range | Live frames have no known bounds, and the slowest receiver would set the lag |
| Keep many fetches on their way, each with one reply | At 1,000 frames a second they bunch, and a frame still waits half a round trip more on average |
| **Leases: a fetch lasts 100 ms, and frames are sent as they come** | Chosen. An idle connection costs as much as before, and each lease still carries a statement |
| Move to another receiver whenever the leader is late | On a full line each move adds a second stream, which makes the leader later still |
| **Move at once only if the leader's parts came promptly, and otherwise race it for 512 KiB** | Chosen |
| Let the receiver say whether its socket is full | A relay or a router's queue hides that. The receiver's clock in each part shows a queue wherever it is |
| Let far mirrors list all receivers, and prefer the near one | Once they move to the far ones, they starve the near one, which never catches up. The site file's `follows` keeps them off the line |
| A new request for many digests | Siblings of 0.5.1 would refuse it. Sending 256 of the old requests ahead needs nothing of them |
| A longer deadline for siblings | A frozen one would cost all of it while a damaged mirror waits. A second for each round trip costs what it did |

## What each part gains

[Performance](../docs/performance.md#a-second-site) has the current figures. Leases and the choice of a leader were built together, so neither was timed alone.

| Change | Before | After |
|---|---|---|
| A leader, for a mirror 30 ms away on 32 Mbit/s | Each byte 3.07 times, lag 14 s after 40 s | 1.05 to 1.07 times, lag 0.2 s |
| The same for a receiver with no fibre | Not run again | 1.06 times, lag 0.2 s |
| Digests asked ahead, with a third sibling 80 ms away | 72 to 82 s | 2.4 to 3.6 s |
| A second for each round trip, at 300 ms | 3 minutes, and then both restart together | 12.6 s, in turn |

## Wrong guesses and misses

- A line of twice the average rate was expected to give a p99 of 0.5 s at peak. It gave 629 to 758 ms on 132 Mbit/s, 938 on 112, and 496 with no limit, with 32 cores overloaded 2.5 times.
  The slowest commits followed the checkpoint. Its page images kept the line at about 90% of its rate for 1.4 s, so little is left to gain there without a faster line or fewer bytes.
  These runs have a checkpoint in 30 or 40 s, which is more than 1% of their commits.
- After a burst of loss, the line did not fill at once. The suspected cause was a needless change of leader, which dropped the backlog that was on its way. The old leader now stays if its backlog comes first. That gain was not measured alone.
- Runs of two builds in turn could not be compared on the busy machine: p99 moved between 367 and 622 ms with its load. Both builds behind one sender, at the same time, could.
- The length of a trial was first kept for all challengers together. One that stalled for 4 s in its trial then kept the others from a silent leader for 8 s, so each now has its own.
- A takeover was timed with both releases behind one sender, at 110 commits a second, while two of three receivers were frozen, killed, cut off or short of disk. Nearby, the slowest commit took 39 ms, against 46 for 0.5.1.
  At 80 ms it took 301 ms against 151, and the median was 56 against about 85.
