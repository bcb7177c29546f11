# Upgrading a site from 0.5.1

**Problem.** `upgrade_check.py` upgrades a lab's single nodes. A real site is upgraded by its package, a machine at a time, with a hub, vaults and a balancer, and its senders follow months later.

**The check.** `tests/e2e/sites/site_upgrade_check.py` sets up the manual's three machines with the package of 0.5.1 and two historians. Readers check each answer of every mirror, the balancer and the hub while the plants write.
It upgrades the machines, and applies the site file between them. The old sender then goes through a cut, a failover and a base copy, and is upgraded last. Each moment that was noted on the way is restored through the hub.

| Order | Steps written | Wrong answers | Rebuilds | Moments restored |
|---|---|---|---|---|
| The hub's machine last | 10,646 | 0 | 0 | 20 of 20 |
| The hub's machine first | 17,660 | 0 | 0 | 20 of 20 |

Two earlier runs failed. One had a mistake in the check's own reading of the status. The other asked for the moment just before a failover to a standby with another `cluster_name`.
That is a changed setting, and with a sender of 0.5.1 the 5 s before one are refused by time, as the changelog says. The refusal names a position with the same rows. The check now gives both servers one name.

**What it and the other trials found.**

| Trial | Finding |
|---|---|
| The package on a Debian 12 from `debootstrap`, new and over 0.5.1 | [A hub did not start on an older minor release](bugs/a-hub-did-not-start-on-an-older-minor-release.md) |
| Readers of the balancer | It restarts once, since its configuration has changed. No page said so |
| Following the changelog | Its steps for before the upgrade named new keys, which 0.5.1 refuses. It also advised a second `pgdiode prepare`, which refuses an edited file and leaves a secret enrolment |
| The two programs' help, status fields and settings tables, compared by a script | No command, option, field, metric or key is gone, and no default or range has changed |
