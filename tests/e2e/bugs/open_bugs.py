"""The tests here that are expected to fail, each with its bug. Delete the line with the fix."""

# flake8: noqa: E501

# These show at every run, so a pass is an error.
ALWAYS = {
    "test_a_sender_whose_disk_hangs_does_not_say_that_all_is_well": "it says live, with no trouble",
    "test_a_clone_that_is_heard_alone_is_not_served_as_the_plant": "nothing tells the clone from the plant",
    "test_a_patch_fits_after_a_database_has_moved": "the patch is refused",
    "test_readers_are_served_while_a_mirrors_disk_is_low": "the mirror's own spool eats the reserve",
    "test_a_key_rotation_does_not_silently_strand_the_spare": "the spare keeps the old key, with every status green",
    "test_the_spare_takes_over_when_the_working_senders_own_path_dies": "nothing on the plant's side sees it",
}

# These can be missed.
RACES = {
    "test_a_patch_fits_after_the_plant_has_crashed_in_create_index": "the patch is refused for the file that was left",
    "test_a_mirror_that_is_killed_again_and_again_still_opens": "each start replays from the same place",
    "test_the_sender_that_holds_the_wal_gets_the_work_after_a_switchover": "the stale sender wins, and skips to the present",
    "test_a_spare_that_says_it_is_ready_takes_over_at_once": "it says spare while far behind, and sends that WAL again",
    "test_a_takeover_is_not_called_a_fork": "mirrors halt until the standby is back",
}
