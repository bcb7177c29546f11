"""The ways through a hub, by the names under which their reads are recorded."""

HUB = "hub"  # Asks the hub for one historian's plain tables.
FLEET = "hub, all historians"  # In any shape, and also of a family and of a table that keeps changing.
STALE = "hub, stale"  # With pgdiode.allow_stale.
HISTORY = "hub, history"
LEAVER = "hub, leaver"  # A person who is removed now and then.
ON_THE_HUB = (HUB, FLEET, STALE, HISTORY, LEAVER)

ROUTE = "route"
STRICT_ROUTE = "route, strict"
HISTORY_ROUTE = "route, history"
LEAVERS_ROUTE = "route, leaver"
ROUTES = (ROUTE, STRICT_ROUTE, HISTORY_ROUTE, LEAVERS_ROUTE)

PAST = "past"
UNSEEN_RESTART = "the primary restarted while no sender was heard"  # In the refusal of a moment.
