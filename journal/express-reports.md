# Express reports

## The problem

[Reports of rights](rights-by-report.md) travelled in the notes of the log's frames, in order. On 0.5.1 the plant loaded 80 MB that did not pack, on a link of 20 Mbit/s, and then dropped a reader.
The dropped role could log in and read for 50 s, with no warning. With no load it took 0.7 s. Reading the code showed two more causes:

- A mirror looked for reports only while replay stood still. In a backlog replay never does.
- Once half the spool waits, the sender stops reading WAL. It then saw no commit that changed a catalog, and it made no new reading while a piece still waited for a frame.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Warn in the status | The reader still reads |
| Close a mirror that lags | An outage with every bulk load |
| Put the revocations in the beacon | A beacon has 640 bytes, and the list of 412 logins alone has 3,700 before packing |
| A third lane of frames, with a run of its own | It would get parity and repair for nothing. But spools, eviction, exports, vaults and the choice of runs all take a run for WAL or a copy, and a frame would outlive its use by days |
| One cumulative report, sent round and round | With DDL each second it changes before a large one has crossed a lossy link |
| Small signed reports beside the log, three times each, and a recap while the log is behind | Chosen |

Entries were already true by themselves, each with its position. So order and repetition needed no new rule. The mark of a report's end stays in the log alone, since it says that nothing before it is missing.

They are sent whether or not there is a backlog. The sender cannot know that a mirror is behind for a reason of its own, such as slow replay or a thin line to its receivers.
A mirror asks only when it is 2 s behind, because a revocation ends sessions ahead of replay, and a `REVOKE` that is replayed ends none.

## The sender's rest

Among 20,000 tables a revocation took 3.8 to 6.5 s, since the sender rested for 20 times its last reading, and the second reading after a start reads everything. Such readings now have 6 s of credit, and are paid for in the same 5% later.

Smaller readings had no credit at first, which caused a false alarm. A mirror waits 5 s for a report, and then takes each changed membership for a revocation. So one reading of over 250 ms was enough
to end the audit of a reader whose group was revoked and granted again. With five labs and eight busy loops on one core, readings took 0.3 to 1.1 s, and all five audits ended.
Smaller readings now have the same credit. Once that is used up, the alarm can still come, since the mirror cannot tell a slow sender from one that cannot read.
