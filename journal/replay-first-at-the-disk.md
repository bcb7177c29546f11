# Replay first at the disk

## The question for separate machines

One machine with a fast disk and much memory can count requests, but cannot show who waits for whom. With 18.5 GB of data for 4 GB of memory, on a disk of
250 MiB/s and 3,000 IOPS, what p99 do these changes give beside 0.4.0, and what does each gain by itself: reading runs of pages together, slowing readers while
replay needs the disk, cancelling readers together, a scrub that gives way, and a cheaper sync for 14 mirrors on one disk?

The smallest set of machines that answers it side by side is a plant of 8 cores with four mirrors of 4, and for the 14 historians three machines of 8.
