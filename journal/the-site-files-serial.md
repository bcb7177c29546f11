# The site file's serial

## The problem

An operator put back an old copy of the site file, changed one line and applied it. That also undid a later change of a hub's mapping, and nothing said so.
The machines remembered removed logins, but a mapping or a setting may rightly go back to an earlier value. By its content alone, an old copy is the same as such an edit.

## Choices

| Option | Outcome |
|---|---|
| Refuse any value that comes back | Not built. Every ordinary undoing would need `--force`, and people would learn to add it always |
| A key `serial` | Not built. A machine of 0.5.1 refuses a file with an unknown key, so no change could be applied during an upgrade |
| A comment that `site apply` raises, where a file without it is the oldest | Built first, and it failed the tests that write the whole file each time, as a tool that generates it does: every change but the first was refused |
| The same, but a file without the comment counts as serial 1 and stays there | Chosen. A generated file goes on working, and once a numbered file has been edited in place, every older one is refused |
| Also compare the old serial's values, to accept a copy that undoes nothing | Not built. Two edits within one list of mappings look like one, so it would miss the very case |

That left a gap: until a numbered file had been edited, a copy without a serial was still taken. Such a copy is byte for byte what a tool writes when it takes a change back, so one of them must pay.

| Option for a file without a serial | Outcome |
|---|---|
| Refuse it once any file has been numbered | Not built. A tool would fail at every change |
| Take it if the last file came the same way | Not built. Somebody who keeps the file on a laptop looks just like a tool |
| Refuse it only if a setting or a mapping returns to an earlier value, or to being absent | Built in ef832c06, and taken out again. It refused ordinary edits of a file that is copied in from git, or put in force by `systemctl reload`: lowering a value that had been raised, and removing a mapping that had been added. So a revocation did not take place, by a way of working that 0.5.1 documents |
| Ask for a confirmation if the command has a terminal | Not built. `ssh -t` gives a script one too, and that script would then hang before a revocation |
| Number the file in place when the package is upgraded | Not built. It would cover the first edit after the upgrade, but not a change made under 0.5.1. A tool that owns the file would take the line out again |

What remains: a copy that never had a serial is taken until a numbered file has been changed, and a tool that writes no serial gets no such check.
An editor that saves a buffer from before the last `site apply` has written an old copy, and is refused like one.
