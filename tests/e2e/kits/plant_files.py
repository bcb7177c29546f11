"""Finding and overwriting the plant's own files."""

from files_tools import overwrite


def overwrite_on_the_plant(h, path, data):
    h.primary.stop()
    overwrite(path, 0, data)
    h.primary.start()
    h.primary.wait_until_ready()


def file_on_the_plant(h, table, fork=""):
    return h.primary.data_dir / (h.primary.value("SELECT pg_relation_filepath(%s)", table) + fork)
