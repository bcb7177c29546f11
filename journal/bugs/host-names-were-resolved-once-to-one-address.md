# Host names were resolved once, to one address

**Found by** model-run tests of the operator's tools, and of what the code assumes of other programs.

**It showed** in three ways. One unknown name kept HAProxy from starting. A name's new address was never used. With an IPv6 and an IPv4 address, nodes called the first and listened on the second.

**Cause.** `Address::Resolve` kept the first answer, and HAProxy asks the C library only at its start.

**Fix.** Channels, the status poller and the hub try every address. The site's service watches the names of its balancers' mirrors as a hub does, and writes the addresses to a file that a Lua task in HAProxy follows. An unknown name is a server that is down.

**Weighed.** HAProxy's own resolvers speak only DNS, and so miss `/etc/hosts` and search domains. A restart would end all sessions.

**Cost.** Each balancer's machine opens a connection every 2 s to each port of a mirror that has a name. A name is looked up every 30 s, or every 2 s while its mirror does not answer.
A name server that hangs still delays HAProxy's start. The link's UDP gets no answer, so it still uses a name's first address.

**Test.** `tests/e2e/sites/test_addresses_of_machines.py`.
