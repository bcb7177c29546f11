# The plant's time zones and dictionaries

**Problem.** With older rules on the plant, or `timezone = 'localtime'`, a day's total on a `live` mirror was another. With the plant's own
stop words a search found nothing. Both are files of the machine, and neither is in the WAL. Closing on any difference is no cure, since `tzdata`
changes several times a year, and never on both sides at once.

## Learning the plant's rules

| Option | Result |
|---|---|
| Read its files through SQL | Needs `pg_read_server_files`, which reads its keys too |
| Read the files of the sender's machine | Wrong for a remote server, and for any postmaster that cached its zone before an update |
| Ask for offsets on a grid, and halve each step that changes | Chosen |

All 600 zones from 1970 to 2040, in steps of 24 days, have 31,000 changes. That took 1.0 s by offsets, and 1.85 s when abbreviations were
compared too, which found 103 more. So abbreviations are read only at changes of offset. The rules of all zones would take over 250 kB
against the inventory's 32, so only those that settings name cross, and the rest as 4-byte digests. Digests without the zone's name would be
fewer, but would pass a zone that has since split from its twin.

A dictionary cannot be listed through SQL at all, so the sender reads the files if the server is on its machine.

## Giving them to a stock server

| Option | Result |
|---|---|
| A POSIX rule as `TimeZone` | It has one year's rules, and no history |
| Bind mounts | The service forbids namespaces, as containers do |
| A moved copy of the programs | Debian's path to the zones is compiled in |
| Landlock | It can deny a file but not replace one, and only at a start |
| `LD_PRELOAD` of `open` and `fopen` | Chosen. It needs no header of PostgreSQL's, so one build serves 14 to 18 |

The library is carried in our program and loaded from memory, so no mount's `noexec` matters.

## Wrong guesses

- That PostgreSQL reads a zone file as RFC 8536 says. It drops trailing changes that change nothing, and takes up the footer earlier. With
  slim files several sound zones, such as Europe/Tallinn, were withheld until the mirror's parser did the same.
- That a nameless error in `pg_file_settings` voids a reload. A setting that needs a restart gives one too, and the standby restarted every second.
- `include_if_exists` for a lost `plant.conf` would let the reload pass, and silently drop the plant's settings. The file is written again instead.

## What a sender on another machine cannot know

| Two plants | Why they look the same |
|---|---|
| One has added a word to `english.stop` | SQL says only what a dictionary makes of a given word. Whichever words the sender tries, the added one may be another. Vacuum and the WAL show nothing until a row holds it |
| One was started with `-c app.x=1` | No view lists a custom setting, and `pg_show_all_file_settings()` has only the files. The same holds for whichever names are tried |

A mirror that refused what it cannot compare would refuse all text search, or every NULL from `current_setting(name, true)`, on each such plant,
and nothing on the plant could cure that. It does refuse the latter [where a grant is the cure](bugs/text-search-schema-stopped-the-monitor.md).
