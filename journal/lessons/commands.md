# Lessons: commands and configuration

An operator acts on what a command reports, and often cannot see the other side. So a command that reports success must have had its effect.

## Success meant only that the request was sent

**Cause.** A signal, a vanished file or the exit code of `ssh` was taken for an answer.

**Rule.** The node acts, stores the result, and then answers. The command fails without that answer.

- [Commands succeeded though they were not stored](../bugs/commands-succeeded-unstored.md)
- [A command was dropped at a start, with success](../bugs/a-command-was-dropped-at-a-start.md)
- [`site apply` hid a node's refusal](../bugs/site-apply-hid-a-nodes-refusal.md)
- [A remote shell that ran nothing counted as a delivery](../bugs/a-remote-shell-that-ran-nothing-counted-as-a-delivery.md)
- [A reload passed a failing node](../bugs/a-reload-passed-a-failing-node.md)
- [The logbook lost an import or an accepted offset](../bugs/the-logbook-lost-commands.md)
- [A report that was cut short exited 0](../bugs/a-report-that-was-cut-short-exited-0.md)
- [`prepare` succeeded for nothing](../bugs/prepare-succeeded-for-nothing.md)

## A file was checked once and read again

**Cause.** A reload parsed the file, and the node later read whatever was there. Nothing went back if that failed.

**Rule.** Load once, run those very values, and keep the last good ones to go back to. A mirror that waits for its turn does not do so yet.

- [A reload was accepted, and then ended the node](../bugs/an-accepted-reload-ended-the-node.md)
- [A site's start did not run what was applied](../bugs/a-sites-start-did-not-run-what-was-applied.md)
- [`site apply` overwrote an edit](../bugs/site-apply-overwrote-an-edit.md)
- [A reload to a small quota ended a receiver](../bugs/a-reload-to-a-small-quota-ended-a-receiver.md)
- [A mirror reread a refused file at its turn to restart](../bugs/a-mirror-reread-a-refused-file.md)

## Each file was right, and together they were wrong

**Cause.** Ports, directories and names were checked within one file, or against today's file alone.

**Rule.** [Derive the whole site from one file](../one-file-for-a-site.md), try it on each machine, and remember what a number or a port has meant.

- [`check` passed files that cannot run together](../bugs/check-passed-files-that-clash.md)
- [The examples did not fit together](../bugs/the-examples-did-not-fit-together.md)
- [A port served another plant](../bugs/a-port-served-another-plant.md)
- [Two programs of a site could not trade ports](../bugs/two-programs-could-not-trade-ports.md)
- [A port that another server had passed for the program's own](../bugs/a-taken-port-passed-for-the-programs-own.md)
- [A loopback address led to the wrong mirror](../bugs/a-loopback-address-led-to-the-wrong-mirror.md)

## A start assumed that the machine would stay as it was

**Cause.** Names were resolved, groups joined and folders made only once.

**Rule.** Do such a step again when it is needed, and start with whatever part works.

- [Host names were resolved once, to one address](../bugs/host-names-were-resolved-once-to-one-address.md)
- [A multicast group was joined only once](../bugs/a-multicast-group-was-joined-once.md)
- [A removed spool folder stopped a node until its restart](../bugs/a-removed-spool-folder-stopped-a-node.md)
- [A receiver needed both of its ports to start](../bugs/a-receiver-needed-both-ports-to-start.md)
- [A receiver did not start on a full disk](../bugs/a-receiver-did-not-start-on-a-full-disk.md)
- [A lost `owner` file stopped a node](../bugs/a-lost-owner-file-stopped-a-node.md)
