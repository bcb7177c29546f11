"""Ways to make a base copy, or its replay, last while a test acts."""


def add_ballast(historian, tablespace, megabytes):
    """A primary sends its tablespaces first, so this keeps a copy from base/ for a while."""
    historian.primary.sql("CREATE SCHEMA ballast")
    for number in range(megabytes // 4):
        historian.primary.sql(
            f"CREATE TABLE ballast.t{number} WITH (fillfactor = 10) TABLESPACE {tablespace} AS "
            "SELECT repeat('x', 500) FROM generate_series(1, 512)"
        )
