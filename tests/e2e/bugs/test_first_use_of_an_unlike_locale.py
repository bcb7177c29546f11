"""A locale has the plant's version on the mirror's machine, but another order."""

import shutil

from kits.zone_files import LOCALES, own_directory
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import open_bug, promise

from lab.plant import PATIENCE


@open_bug("the sender gives a locale's digest only once it has seen that locale in use", race=True)
def test_the_first_index_with_that_locale_gives_the_plants_rows_or_fails(new_lab, monkeypatch):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    own = own_directory(mirror, LOCALES, monkeypatch)
    for name in "C.utf8", "en_US.utf8", "de_DE.utf8":
        shutil.copytree(LOCALES / name, own / name)
    shutil.copy(LOCALES / "cs_CZ.utf8/LC_COLLATE", own / "de_DE.utf8")  # There, "ch" follows "h".
    bring_up(lab)
    h.primary.sql(
        """CREATE COLLATION de (locale = 'de_DE.UTF-8');
        CREATE TABLE tags AS SELECT word COLLATE de AS name FROM unnest('{chiller,drive}'::text[]) word;
        CREATE INDEX ON tags (name); GRANT SELECT ON tags TO PUBLIC"""
    )
    h.sync(PATIENCE)
    count, error = ask(mirror, "SELECT count(*) FROM tags WHERE name < 'd'")
    promise(count in (1, None), f"{count} rows, {error}")
