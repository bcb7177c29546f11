"""The tests here that are expected to fail, each with its bug. Delete the line with the fix."""

# flake8: noqa: E501

# These show at every run, so a pass is an error.
ALWAYS = {
    "test_a_clone_that_is_heard_alone_is_not_served_as_the_plant": "nothing tells the clone from the plant",
    "test_the_spare_takes_over_when_the_working_senders_own_path_dies": "nothing on the plant's side sees a break beyond the port",
}

# These can be missed.
RACES = {}
