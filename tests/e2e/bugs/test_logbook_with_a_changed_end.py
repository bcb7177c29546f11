"""The newest line of a logbook is edited while its node is stopped."""

from small_labs import FOR_COMMANDS, bring_up
from verdict import open_bug, promise

from lab import wait_for


@open_bug("the next entry takes the head of the chain from the file itself")
def test_a_changed_last_line_is_noticed(new_lab):
    lab = new_lab(FOR_COMMANDS)
    bring_up(lab)
    (mirror,) = lab.historian.mirrors
    mirror.stop()
    book = mirror.data_dir / "logbook"
    *earlier, last = book.read_text().splitlines(keepends=True)
    book.write_text("".join([*earlier, last.replace('"text":"', '"text":"changed: ')]))
    mirror.start()
    mirror.wait_for_state("live")
    mirror.run("reseed", "--cancel")
    wait_for(lambda: len(book.read_text().splitlines()) > len(earlier) + 1, "another entry")

    promise(mirror.run("logbook", check=False).returncode == 1, "`logbook` passes the changed line")
