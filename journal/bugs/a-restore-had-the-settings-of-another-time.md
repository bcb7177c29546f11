# A restore had the settings of another time

**Found by** a model-run test of restores.

**How it showed.** The plant changed its time zone while the sender was stopped. A restore of a later moment in that absence gave a date by the old zone.

**Cause.** WAL is labelled with the settings that the sender knows when it ships it.

**Fix.** If a run's first settings differ from the last run's, the times from the last run's last commit until the sender gave those settings are refused. The refusal names a position, which is restored with a warning.

**Cost.** Such moments take a second command.

**Limits and rejected ideas.** Nothing in the WAL dates a reload, so no moment can be given the right value. The end of the doubt goes by the sender's clock. Moments just after a reload under a running sender still get the older settings. So does a restore that runs in the seconds before a returning sender has given its settings.

**Test.** `tests/e2e/past/test_settings_of_a_moment.py`.
