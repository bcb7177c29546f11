"""Base copies: watching, slowing and losing them."""

from small_labs import FOR_COPIES
from story import commit, during

from lab import LabError, compare, copies, wait_for
from lab.plant import PATIENCE

LOAD = (
    "DO $$ BEGIN FOR i IN 1..100 LOOP BEGIN INSERT INTO t VALUES (i); EXCEPTION WHEN OTHERS THEN END; END"
    " LOOP; END $$"
)
MEGABYTES = 60


def base_copy(node):
    return node.wait_until(lambda status: status["plant"]["base_copy"], "tell of a copy")["plant"][
        "base_copy"
    ]


def lose_the_first_copy_and_change_senders(new_lab, comes_back=True):
    lab = new_lab(FOR_COPIES, senders=2)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.proxy.start()
    h.proxy.cut()
    lab.start()
    working, spare = h.wait_for_spare(PATIENCE)
    wait_for(lambda: not any(base_copy(s)["owed"] for s in h.senders), "the copy to leave", PATIENCE)
    working.stop()
    spare.wait_for_state("live", timeout=PATIENCE)
    if comes_back:
        working.start()
        h.wait_for_spare(PATIENCE)
    h.proxy.mend()
    return mirror


def copied(h):
    return "has been sent in full" in h.sender.log()


def push_out_the_copy(h, then=""):
    """The log pushes the first copy out of the spools, as it does in time on any plant."""
    for _ in during(300):
        if not h.receivers[0].status()["spool"]["can_seed"]:
            return
        h.primary.sql(f"INSERT INTO t SELECT n, gen_random_uuid() FROM generate_series(1, 300000) n; {then}")
        h.sync()
    raise LabError("the receiver keeps the first copy")


def slow_first_copy(create_lab, config=None, megabytes=MEGABYTES, **options):
    config = {"sender": {"copy.max_mb_per_s": 12}, **(config or {})}
    lab = create_lab(receivers=1, config=config, **options)
    commit(lab.historian)
    copies.add_history(lab.historian, megabytes)
    compare.install_amcheck(lab.historian)
    lab.start()
    return lab.historian


def hand_over_to_an_empty_spare(h, old, new):
    lost = h.primary.lsn()
    for _ in range(4):
        commit(h)
        h.primary.sql("SELECT pg_switch_wal()")
    passed = "SELECT bool_and(restart_lsn > %s::pg_lsn) FROM pg_replication_slots"
    wait_for(lambda: h.primary.value(passed, lost), "the slots to move on", PATIENCE)
    new.stop()
    new.wipe()
    new.start()
    h.wait_for_spare(PATIENCE)
    old.stop()
    new.wait_for_state("live", timeout=PATIENCE)


def send_a_copy_from(new):
    before = base_copy(new)["run"]
    new.run("resend", "--copy")
    wait_for(lambda: (c := base_copy(new))["run"] != before and not c["owed"], "the copy to leave", PATIENCE)


def bring_back(old):
    old.start()
    wait_for(lambda: "this one is the spare" in old.log().rpartition("stopping")[2], "its return", PATIENCE)
