"""A hub answers a statement although the plant removes old rows between two of its scans."""

from hub_tools import HUB_SERVERS, change, hub_over, needs_hub, rows
from psycopg.errors import SerializationFailure
from verdict import open_bug, promise

pytestmark = needs_hub


@open_bug("replay cancels the statement's transaction, and nothing starts it again")
def test_rescans_outlast_the_removal_of_rows_that_they_do_not_read(create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE tags AS SELECT 1 AS n; CREATE TABLE latest AS TABLE tags")
    rescans = "SELECT (SELECT count(*) FROM tags WHERE n <= g) FROM generate_series(1, 2) g"
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub, hub.session() as alice:
        alice.execute(f"BEGIN; DECLARE counts CURSOR FOR {rescans}; FETCH counts")
        change(lab, "UPDATE latest SET n = 2")
        change(lab, "VACUUM latest")
        try:
            assert rows(alice, "FETCH counts") == [(1,)]
        except SerializationFailure as error:
            promise(False, str(error))
