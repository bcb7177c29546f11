# A sender names its machine

## The problem

The disks of a plant and its sender are copied and started while the original is silent. To the corporate side that was [the same as a power cut](what-no-node-can-know-of-a-clone.md), and mirrors served the clone's rows as `live` after 2 s.

## Who decides

| Option | Outcome |
|---|---|
| An operator's word for each new life of the primary | Every reboot and failover would be an outage |
| The sender records its machine, and is silent on any other until somebody adopts it there | A plant that is moved or restored from afar would cost a journey |
| **Beacons name the machine, and the corporate side doubts a new machine in a new life** | Chosen. The sender goes on, receivers store its frames, and `name-plant` lets mirrors take them |

Either sign alone is ordinary. A new life on a known machine is a reboot or a failover. A new machine in a known life is a sender that has moved, and is learnt.

## What names a machine

| Source | Outcome |
|---|---|
| `/etc/machine-id` | It is on the disk, so a copy has it. Where it is not, it changes at each boot |
| The firmware's UUID | Only root may read it, and the service is not root |
| All network addresses | Bridges, containers and USB adapters come and go, and each would be a false alarm |
| **The lowest address that is built into a fixed card** | Chosen. A hypervisor must give a clone a new one, or the two could not share a network |

The first machine that a roll hears of is believed, so an upgrade raises no alarm.

## A container

A container sees no card, so its sender said 0, as one of release 0.5.1 does, and a clone passed. The options were judged by reading, and none was measured.

| Option | Outcome |
|---|---|
| The kernel's boot id | It is never wrong, but every power cut would then be an outage until somebody gave a command |
| The disks' serial numbers, which a container can read | A virtual disk often has none, or one that is copied with it. A clone would pass unseen |
| `PGDIODE_MACHINE` alone | A container's stored environment is on the disk, so a clone has it too |
| **The firmware's UUID if it may be read, and otherwise refuse** | Chosen. The cure in the message is to show the container the host's network or `/sys` |

A sender that has shipped before cannot be refused, since that would be an outage and perhaps a journey:

| Option | Outcome |
|---|---|
| The disks' serial numbers as a stopgap, with the warning kept | It would catch a copy on other hardware and still miss a virtual clone. A replaced disk and a reboot would then close all mirrors of a plant that has changed nothing else |
| It goes on saying 0, and both sides warn | Built first. A clone passed, which left a wrong answer among the known issues |
| **The boot id, for such senders alone** | Chosen. A clone is always doubted, and a restart of the container or of the primary is not. A power cut costs one command on the corporate side, until the plant heeds the warning |

With no name, a clone's first beacon is the same as the original's after a power cut, as with a sender of 0.5.1. So no rule on the corporate side can tell the two apart.

We first turned the boot id down as an outage that the upgrade causes. But the upgrade itself closes nothing, the warning comes before the first reboot, and a wrong answer is the worse of the two. A link to a loopback address is exempt, because no other machine can reach it. That keeps a trial in one container working.

## The spare

A spare says nothing on the link until it takes over, and it may first do so in a failover: a new machine in a new life. So the working sender names it beforehand.
The two share only a notice of 25 bytes, which is full. A spare has no use for the field of the last copy, and puts its machine there behind a mark.

## The roll

The roll lies in the middle of the channel's messages, and nodes are upgraded one at a time. So machines and doubts are written as entries of its list of vouched runs, with a voucher that no run can be. An older node passes them on.

## What is left

A clone that keeps the original's addresses or its memory sends just what the original would. And if every corporate node returns with a disk from before it heard any machine, the first that it hears is the plant.
