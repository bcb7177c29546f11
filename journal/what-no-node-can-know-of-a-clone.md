# What no node can know of a clone

A corporate node acts only on its disk, its clock, its peers and the fibre. It cannot ask the plant anything. So if two worlds give it the same input, it does the same in both.
Each case below pairs a world with a clone and one with none, in which a promise requires the very act that is wrong in the first.

| With a clone | With none, and the same input | What is promised there |
|---|---|---|
| The disks of plant and sender are copied, to a machine with the same network addresses, and started while the original is not heard | The plant lost power at the moment of the copy, and starts again. Its keys, ledger, slot and WAL are the clone's, and its life is new too | Mirrors are live again with no operator |
| The copy has the primary's memory, and begins a run while the original is silent | The sender restarted, or its spare took over | No commit waits 3 s for a takeover, so there is no time to listen for 2 s |
| The original's last beacons come beside the clone's, but were made before it began | A takeover, with the first sender's packets on a slower path | The same, and no false `two_plants` |
| Both were heard. Then every node that knew gets a disk from before that, or is cut off, and only the clone is heard | Those nodes were off since that disk was saved, and the plant restarted meanwhile. The plant's side never learns of a clone, so it cannot remind them | A node with an old disk catches up unaided |
| A recording of a clone that nobody has heard, played when its clock is right, gives a false alarm | Here the other world has that clone running now, with a right clock | Two plants are named |
| The same with a run of the real sender that nobody has heard, whose clock ran hours ahead | The machine's memory was saved then, is resumed now, and has its clock set | The same |

In the last two, only a challenge could show that a packet is fresh, and the fibre carries none.

## What would only move the line

- **A longer wait.** The original can be silent for longer than any. [Waiting 2 s for every run](two-plants.md#both-on-the-same-seeds) was built, and left 148 of 169 wrong answers.
- **An operator's word for each new life.** It would close the first case, and make every restart and failover an outage. A clone with memory would still pass.
- **The machine's identity in beacons.** It was [built later](a-sender-names-its-machine.md), and moved the line to clones that keep the original's addresses or memory.

## What the simulator excuses

`earshot.cc` works from the packets at each receiver's socket, and asks no node what it believes. It excuses only a mirror that takes the clone's run or copy, is live on its word,
or halts on it. Both of these must hold:

- A receiver has heard the clone alone for ten beacons, or heard one with the primary's memory after the original had missed two. Those are the first three cases.
- No word of two plants can have reached that mirror and stayed with it. That is the fourth.

It allows a receiver five turns and 1 s to notice two plants, 1 s to tell another node, and 1.5 s to save that. Those are allowances, and no part of the proof.
Such a seed ends at the wrong answer, so its later faults are not checked. A batch names each, and counts them.
