# A receiver borrows room

## The problem

Repair is sized by the sender's quota. A smaller receiver cannot hold the log from a hole to the present, so it can use no blends, and a cut left a gap that the sender could have filled.
The two quotas are set by different people on different sides, and only a beacon connects them.

## Options

| Option | Outcome |
|---|---|
| Another order of eviction | [Five were tried](bugs/a-small-receiver-never-keeps-the-first-repair.md). None healed a cut of 30 MB at a receiver of 48 MB every time |
| A warning, and a refusal under 128 MB | Release 0.5.1. Larger receivers still lost WAL, and the refusal stopped receivers at a beacon, or refused a reload by a quota that the sender no longer had |
| Borrow only for WAL that a mirror has yet to read | Not built. A blend mixes a hole with older WAL, so that must be held before the cut too |
| Take the sender's quota, whatever the disk has | A setting on the plant could then fill a corporate disk, and halt the mirrors on it |
| **Take the sender's quota, up to half of what the disk would have free** | Chosen |

Half is a share and not a size, so it suits any disk. It is worked out four times a second from the free space, so receivers that share a disk need not know of each other, and each gives back as the disk fills.
What it may borrow counts what it holds already. Otherwise the quota would shrink as it was used.

A restart hears no sender at first, and would have evicted all that was borrowed. So it starts with the quota that its spool fills.

## What is left

A disk that cannot spare the difference, or `spool.borrow_percent = 0`, leaves the old case, with its warning. The WAL has nowhere to be.
