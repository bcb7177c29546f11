"""The tests here that are expected to fail, each with its bug. Delete the line with the fix."""

# flake8: noqa: E501

# These show at every run, so a pass is an error.
ALWAYS = {
    "test_a_sender_whose_disk_hangs_does_not_say_that_all_is_well": "it says live, with no trouble",
    "test_a_takeover_does_not_hide_the_links_delay": "the delay is measured afresh, and mirrors say live on old data",
    "test_an_accepted_clock_offset_never_follows_a_jump": "a jump is followed once it has lasted 10,000 times its excess",
    "test_new_connections_through_pgbouncer_get_the_plants_new_time_zone": "PgBouncer keeps the first values that it saw",
    "test_a_live_mirror_has_the_settings_of_the_real_primary": "settings are read from the first host of conninfo",
    "test_a_revocation_reaches_a_waiting_mirror_after_a_failover": "rights are read from the first host of conninfo",
    "test_only_one_sender_works_when_a_failed_machine_boots_again": "its sender is first in line on the deposed primary",
    "test_export_does_not_sign_the_timeline_of_a_restore_drill": "export follows the archive's highest timeline",
    "test_export_from_a_receiver_leaves_out_a_disowned_clone": "export takes the run with the latest time",
    "test_verify_does_not_call_two_histories_one_log": "verify takes an unproven join for a proven one",
    "test_verify_does_not_call_half_of_a_resumed_copy_complete": "verify looks at each pass alone",
    "test_mirrors_follow_two_failovers_in_one_segment": "the sender declares a gap, and ships no more",
    "test_the_sender_ships_after_a_second_restore_to_an_earlier_point": "the sender is stuck on the abandoned timeline",
    "test_a_sender_with_an_empty_disk_ships_all_that_its_slot_holds": "it begins with the segment after the slot's",
    "test_a_plant_that_followed_the_guide_loses_no_wal_at_a_failover": "the sender makes no slot on the promoted standby",
    "test_repaired_wal_is_shown_while_the_primary_is_down": "a sender with no primary vouches for nothing",
    "test_a_prepared_transaction_does_not_stop_restartpoints": "a blank segment on the disk hides the real one",
    "test_an_audit_keeps_no_table_locked_that_it_never_touched": "replay waits for the audit while it holds the first lock",
    "test_an_audit_mirror_that_restarts_with_no_receiver_opens": "it waits for WAL that it had not stored",
    "test_verify_finds_rot_in_a_record_that_crosses_segments": "each segment's records are checked alone",
    "test_a_commit_of_millions_of_subtransactions_ends_no_connection": "a record that is too large to read ends all connections",
    "test_a_migration_that_ends_with_analyze_ends_no_connection": "it is taken for a change of everybody's rights",
    "test_one_reader_who_cannot_log_in_does_not_halt_the_mirror": "the mirror probes as that role",
    "test_a_readers_error_does_not_pass_for_the_standbys": "the mirror halts, and restarts its standby",
    "test_a_renewal_to_a_certificate_that_libpq_cannot_use_locks_nobody_out": "it is adopted, with no warning",
    "test_a_reader_that_is_slow_to_end_does_not_halt_the_mirror": "that counts as the mirror's own fault",
    "test_an_old_key_file_does_not_undo_a_revocation_of_everything": "the old file is taken up with no objection",
    "test_a_command_that_reports_success_across_a_restart_takes_effect": "the node throws the command away at its start",
    "test_check_and_status_notice_files_that_cannot_run_together": "check passes them, and status shows the other node",
    "test_a_stolen_key_that_waits_its_turn_can_be_replaced": "enrol advises keys rotate, which offers that key again",
    "test_a_clone_that_is_heard_alone_is_not_served_as_the_plant": "nothing tells the clone from the plant",
}

# These can be missed.
RACES = {
    "test_one_slow_answer_of_a_receiver_is_not_taken_for_the_links_delay": "the mirror counts that as delay for hours",
    "test_the_copy_after_pg_upgrade_builds_a_mirror_of_the_new_version": "the copy carries the old cluster's inventory",
    "test_a_backlog_crosses_as_fast_with_a_spare_as_without": "the senders take over from each other, and the mirror halts",
    "test_a_mirror_replays_a_backlog_that_a_lone_sender_returns_to": "the run is not vouched for before its WAL is evicted",
    "test_a_short_outage_heals_soon_after_many_restarts_of_the_sender": "a beacon vouches for only one earlier run",
    "test_a_mirror_goes_past_the_newest_runs_end_if_an_older_run_has_more": "the mirror stays with the newest run",
    "test_an_audit_mirror_replays_vacuum_full": "the mirror deadlocks with its standby, for good",
    "test_vacuum_full_does_not_stall_live_mirrors": "a mirror deadlocks with its standby for 5 s or more",
    "test_an_audit_mirror_catches_up_while_the_plant_truncates_temporary_tables": "each lock costs more time than the plant takes for it",
    "test_a_reader_who_ends_its_own_connections_does_not_halt_the_mirror": "that ends the mirror's probe too",
    "test_one_frozen_mirror_does_not_silence_pgbouncer": "all logins wait for 15 s",
    "test_the_logbook_has_a_command_that_a_clean_restart_follows": "the receiver stops before it has noted them",
    "test_a_row_that_was_shown_is_not_silently_lost_in_a_power_cut": "it was shown before anything was synced",
}
