# Logins to 200 remote plants

## The problem

With 200 remote plants, first copies waited 75 s for their surveys, and a restart or a reload made current mirrors `stale` for up to a minute. The sender wanted 300 logins a second, and its line passed 80.
libpq 15 derives SCRAM's keys anew for each login, by 4,096 calls of OpenSSL's HMAC, each of which looks its hash function up under a lock. The limit is no derivation at all: RFC 5802 lets a client keep the keys.

A start makes 17 logins for each plant:

| For | Logins | Could a kept session do? |
|---|---|---|
| Finding the primary, and the first review | 2 | No. Only a new connection shows where the address leads now |
| The stream, the confirmer and the monitor | 3 | They are the kept ones |
| Checking the plant, and reading the slot twice | 3 | Yes, but a smart shutdown waits for it |
| The standbys' slots, and the rights | 2 | The same |
| Visits to databases | 3 | No. `DROP DATABASE` waits for them |
| Settings and time zones | 4 | No. A session keeps what it has once read |

## The options

| Option | Result | Verdict |
|---|---|---|
| Keep sessions, and log in less | It saves at most 5 of those 17, and none of the 4 that a reload needs | Not built |
| Review an address by a cancel request, which needs no password: if it ends a kept session's `pg_sleep`, the address leads to the same server | It needs one more lasting session on each listed server, standbys and deposed primaries too, which each shutdown must get rid of. PgBouncer would pass the request to the old server. The plant still forks for it. With 200, the review and all logins together were 5.5% of the sender's CPU once the keys were kept | Not built |
| Skip the review if the server names the dialled address as its own | A balancer that keeps the address, or a new NAT rule, turns only new connections | Rejected |
| libpq's `scram_client_key` | It is new in 18, and Debian 12 has 15 | Not available |
| **Make the SCRAM exchange on libpq's connection, with kept keys** | Every login gains, and nothing changes in what is asked of which server, or when | Chosen |

So the sender still logs in to each remote plant once a second. That no longer hashes the password, and waits for no other login.

The exchange begins when libpq has sent its startup packet. It peeks at the server's request, and takes over only if that is exactly SCRAM's offer. It leaves each error, and all after the server's signature, for libpq to read.
libpq thus believes that it was trusted, which it would refuse under `channel_binding=require` or `require_auth`. We did not want to enforce those in its stead, nor to write SASLprep. Such logins go through libpq, so **the turnstile stays for them**.

## What each change gained

One sender had 20 idle plants that it took for remote, with passwords of 4,096 rounds, in a network namespace. The builds ran in turn on 32 cores with a load of 49 to 174, so trust the counts and the CPU more than the seconds.
The middle column's last run came after all others. Each figure is for one plant, but for the seconds. The CPU is all that the sender or the server took.

| | 0.6.0 | Up to `91b117b3` | With zones sent only if they differ |
|---|---|---|---|
| **First start:** until all are `live`, s | 20.6, 17.0, 18.8 | 9.5, 11.9, 8.9 | 11.8, 10.7, 8.1 |
| Logins | 70, 61, 64 | 36, 39, 36 | 39, 37, 35 |
| The sender's CPU, ms | 978, 940, 943 | 419, 468, 370 | 441, 447, 374 |
| The plant's | 3,460, 3,263, 3,438 | 2,173, 1,959, 1,936 | 2,088, 2,074, 2,077 |
| **Idle:** logins a second | 1.05 | 1.05 | 1.05 |
| The sender's CPU, thousandths of a core | 12.8, 14.4, 13.4 | 8.3, 8.4, 7.7 | 6.4, 7.5, 8.0 |
| The plant's | 37, 44, 39 | 34, 34, 32 | 34, 32, 33 |
| **A killed sender:** until all are `live`, s | 7.1, 6.4, 3.7 | 3.1, 1.5, 2.3 | 2.6, 2.9, 1.4 |
| Logins until then | 24, 22, 20 | 19, 18, 19 | 19, 19, 18 |
| The sender's CPU until then, ms | 263, 255, 245 | 81, 62, 69 | 74, 72, 66 |
| The plant's in the first 10 s | 1,308, 1,310, 1,265 | 565, 554, 528 | 547, 534, 560 |
| **A reload of all,** in 4 s: the sender's CPU, ms | 95, 110, 112 | 43, 45, 43 | 34, 36, 38 |
| The plant's | 363, 401, 406 | 288, 302, 301 | 266, 290, 283 |

The kept keys alone (`f575f237`) had one run with 24 plants, beside 0.6.0 at a load of 149. The sender took 10.3 thousandths of a core in place of 16.6, and 108 and 116 ms for a restart in place of 299 and 392.
A reload of all made no mirror `stale`, in place of 21. The plant's CPU hardly changed, so its gain above is from the time zones. The kept threads and the skipped search for a ticket were not timed by themselves. That search had been 4.7% of an idle sender.

With TLS and a key of 2,048 bits, one run of the last build took 12.4 thousandths of a core, and 128 ms for a restart.

With 200 plants on separate machines, in single runs, first copies took 48 and 44 s in place of 117, and none broke off in the first. After a kill, 90% were current in 10 s and `live` in 25.
Those runs had other changes too, and lacked the last column's. **The targets of 30 and 8 s were missed.** The sender's machine was full in both, and the surveys' share of it was mostly time zones.

## Time zones

Once logins were cheap, the plant's own CPU was the larger part of a start, and most of that was time zones. These are ms of the plant's CPU for all 600 zones, in one run each on a loaded machine:

| Query | The nearest years | The three grids of a digest |
|---|---|---|
| A recursive query that halves each step | 109 | 1,712 |
| The same in `float8`, with no stored grid, in another run | 108 | 1,569 |
| **One subquery for each halving** | **95** | **1,081** |
| The grid alone, which is the limit for any search | 64 | 264 |

All gave the same periods. To send the plant a guess of each zone's changes, from the sender's own files, would come near the limit. It was not built, since it puts 700 kB into the plant's statement log in each round.
To take one plant's digest for another's on the strength of the nearest years would be a wrong answer for up to 100 s.

A start or a reload also gave 30 zones their turn, and a start gave 150 more theirs 5 s later. The turns now keep their pace of 20 s. A restart still lists the zones and reads their signs and abbreviations, for about 0.2 s.

With 200 plants, surveys still took 0.6 core of the sender in one profile, of which 0.4 was for zones. So the sender now gives the hash of what it last found of each zone, and the plant sends only what differs. It hashes the text itself, so that no plant can speak for another.
That spares the sender and the network, but not the plant, which must still search. **A remote plant therefore still spends about 0.03 core on the sender.** Slower rounds would break the manual's 25 and 100 s.

## WAL that a restart reads again

A restarted sender proves its log by reading the last two segments again: on average 6 MB for each plant with segments of 4 MB, so 1.2 GB for 200, or 4 s of all that the machine takes in.
A commit in the last segment is proof by itself, and the ledger has the hash of the one before. So it now reads 2 MB on average, if the primary has run on and both segments hold a commit. This gain is counted, not timed.

## Wrong guesses, and what is left

- We took the rest of a login for the thread and the round trips. Half of it was libpq looking for a Kerberos ticket, which it does by default.
- The tests of the turnstile named their host without an address, and such a login never took a turn. They now do.
- A sender that stalls for 4 s loses its monitor's session, and then surveys that plant from the start. That adds work to a machine that is short of CPU already, and was not changed.
- With TLS, each login still makes a handshake.
