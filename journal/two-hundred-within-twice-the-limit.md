# 200 historians within twice the limit

The question for separate machines: after the fix of repair, and after each change for speed, where does the time go with 200 real plants and mirrors through one sender of 8 cores?
One machine of 32 cores cannot answer it. The 400 servers alone need about 40 cores at that load, and they would starve the sender that is to be measured.
A lab is 16 machines, as in [the table of 0.6.0](where-the-time-goes-in-0.6.0.md).
