"""The tests here that are expected to fail, each with its bug. Delete the line with the fix."""

# flake8: noqa: E501

# These show at every run, so a pass is an error.
ALWAYS = {
    "test_a_clone_that_is_heard_alone_is_not_served_as_the_plant": "nothing tells the clone from the plant",
    "test_a_patch_fits_after_a_database_has_moved": "the patch is refused",
    "test_readers_are_served_while_a_mirrors_disk_is_low": "the mirror's own spool eats the reserve",
    "test_the_spare_takes_over_when_the_working_senders_own_path_dies": "nothing on the plant's side sees a break beyond the port",
}

# These can be missed.
RACES = {
    "test_a_patch_fits_after_the_plant_has_crashed_in_create_index": "the patch is refused for the file that was left",
    "test_a_mirror_that_is_killed_again_and_again_still_opens": "each start replays from the same place",
}
