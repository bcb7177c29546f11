# Checking release 0.6.0

The checker of 0.5.1 read only mirrors and the balancer, and most of what has been built since lies behind a hub. This check was made by a model that wrote none of the product.

## The questions for separate machines

One machine leaves two questions open.

1. Does any promise break when whole machines lose power? The lab's simulated power cut reaches only a mirror's data directory. It has never reached a vault, a history, a receiver, a hub or the plant,
   nor all of them at once. That takes eight machines: the plant, two receivers, three mirrors, a hub, and the clients.
2. Do the promises hold at the brief's peak, with 14 historians, 400 readers and faults? Their recorders alone need about ten cores, and lag cannot be judged on a machine that has other work. That takes 13 machines.
