# Falling back to the freshest mirror

While no mirror was live, HAProxy's ordinary port used every mirror that was open. With one of three halted or cut off, a cut of the fibre sent
sessions to it, however far back it was.

| Option | Outcome |
|---|---|
| Mirrors ask their siblings or the receivers, and `/health/ready` fails on one that is behind | Not built. Existing files would have become right unchanged, but not for a mirror that is cut off: it cannot tell whether the others went on or died. It would also change what `/health/ready` means for audit ports and monitoring |
| A tier of backends for each range of age | Not built. After an hour's cut, mirrors that are minutes apart share a tier |
| A backend and a variable for each mirror | Not built. Adding a mirror would mean editing several places |
| One variable with the best answer so far | Not built. Two checks that overlap lose one update, and a dead mirror's answer must expire |
| One variable with the latest answers, which each check passes on | Chosen. The mirror keeps no state, and only `server` lines name mirrors |

A mirror is compared by the plant's time at its last commit, since a difference in WAL says nothing about seconds. That time misleads after the
plant's clock is set back, and the log's position misleads after a fork. Where the two disagree, the mirrors' own lag decides. One of them
always passes, because each is compared with a single leader.

An answer counts for 2 s. If the freshest mirror dies and all others are far behind, the port therefore refuses for a moment: 1.9 s in one run.
A shorter time would let old data through whenever a busy mirror is slow to answer its check.
