# The sender's open files

## The problem

The hour's soak failed on the sender's open files: 26, 27 and 39 by thirds, against a limit of 31. The count jumped between two levels, and stayed on each for minutes.

We listed the sender's descriptors every 5 s in another run with that seed. After 16 minutes, 13 more appeared at once, all of one old segment. They were the 13
[taps](blends.md) that are older than the log which is blended. Such a tap rests at that log's oldest byte. When that byte moves on in the middle of a blend, the tap seems to have
a frame to give. It reads one, and then held the file until the segment was evicted. So it was no leak, but every tap held a file, and how many had ever read was chance.

## The options

| Option | Verdict |
|---|---|
| Stop the old taps from reading that frame | It is harmless, and the count would still climb for a week, as each tap comes of age |
| Let the taps on one segment share its file | It needs a table in the spool, and the count still follows the load |
| Open the file for every frame | Thousands of opens a second at peak, for every reader of a spool |
| Close a tap's file after its part of a blend | Chosen. One open for each part. It also removed the code that told the taps of evictions |
