# Restores failed with large WAL segments

**Found by** a model-run test of restores.

**It showed** on a plant with segments of 64 MB. `--out` and `--for-plant` both failed, though a drill passed.

**Cause.** Each wrote its own settings for the recovery, and both left `min_wal_size` below two segments.

**Fix.** Both now pass their WAL through `RecoverySurvey`, and take their settings from `RequiredSettings()`. That sizes the WAL as `initdb` does.
The survey also refuses what a mirror refuses: `wal_level = minimal`, and a database that was copied by its files during the backup.

**Cost.** One more scan of the WAL's record headers.

**Tests.** `tests/e2e/past/test_settings_of_written_restores.py`.
