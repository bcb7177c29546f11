# Lessons: status and clocks

A node cannot ask the plant anything, so its state must rest on evidence that is recent. These bugs either claimed health without such evidence, or raised an alarm on all mirrors at once.

## The last good value stayed

**Cause.** Only an error changed the state, and a call that hangs gives none. So a frozen process or disk went on showing what it had last said.

**Rule.** Good news must expire unless it is renewed, and whoever reads it checks its age. [Every hop has a limit of its own](../silence-on-a-dashboard.md).

- [`live` was an order that could be lost](../bugs/live-was-an-order-that-could-be-lost.md)
- [A sender on a hung disk said `live`](../bugs/a-sender-on-a-hung-disk-said-live.md)
- [A receiver on a hung disk blamed the fibre](../bugs/a-receiver-on-a-hung-disk-blamed-the-fibre.md)
- [A frozen hub was live](../bugs/a-frozen-hub-was-live.md)
- [A dead balancer was live](../bugs/a-dead-balancer-was-live.md)
- [The strict port gave old data after a pause](../bugs/the-strict-port-gave-old-data-after-a-pause.md)
- [`check` passed a read-only disk, and a mirror did not name a hung one](../bugs/bad-disks-that-went-unnamed.md)

## The wrong clock was used

**Cause.** The primary, the sender and the corporate side each have a clock, and any of them can be set. Tests that set them all alike hid the mix-ups.

**Rule.** Name the clock that each time comes from, and compare only times of one clock. [What cannot be told from a delay counts as age](../delay-or-skew.md).

- ["Ago" counted by the wrong clock](../bugs/ago-counted-by-the-wrong-clock.md)
- ["Ago" counted by the sender's clock](../bugs/ago-counted-by-the-senders-clock.md)
- [A step of the plant's clock made an old mirror pass for fresh](../bugs/a-clock-step-made-an-old-mirror-fresh.md)
- [A takeover hid a delay](../bugs/a-takeover-hid-a-delay.md)
- [One slow answer became a delay](../bugs/one-slow-answer-became-a-delay.md)
- [An accepted offset followed a jump](../bugs/an-accepted-offset-followed-a-jump.md)
- [A step back was followed late](../bugs/a-step-back-was-followed-late.md)

## A failure of one thing was taken for a failure of all

**Cause.** One probe stood for every reader, or the time of a slow step was taken for a stall. All mirrors share the plant's roles, so they all failed together.

**Rule.** [A mirror's state is about its data, and whether its server answers](../whose-trouble-it-is.md). Anything narrower refuses only what it affects, with a warning.

- [One reader stood for all](../bugs/one-reader-stood-for-all.md)
- [Time was taken for a stall](../bugs/time-was-taken-for-a-stall.md)
- [One dangling link among the plant's zones stopped all mirrors](../bugs/a-dangling-zone-link-stopped-mirrors.md)
- [An accent in a setting of a LATIN1 database halted a mirror](../bugs/an-accent-in-another-encoding-halts-a-mirror.md)
- [One file stopped the scrub](../bugs/one-file-stopped-the-scrub.md)

## A message outlived its cause, or named another

**Cause.** A trouble was set in one place and cleared in only some of the others.

**Rule.** Work a message out from the present state where possible. Otherwise clear it when its condition ends, whatever ended it.

- [A trouble outlived its reseed](../bugs/a-trouble-outlived-its-reseed.md)
- [A takeover blamed the disk](../bugs/a-takeover-blamed-the-disk.md)
- [An abandoned run counted as a fork for good](../bugs/an-abandoned-run-counted-as-a-fork-for-good.md)
- [A gap was called an earlier fork](../bugs/a-gap-was-called-an-earlier-fork.md)
- [The fleet page misled its reader](../bugs/the-fleet-page-misled.md)
