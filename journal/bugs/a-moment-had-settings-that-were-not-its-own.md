# A moment had settings that were not its own

**Found by** a model-run trial of the vault. The last second of a lost plant was a known limit.

**How it showed.** A restore had the wrong settings if one was added or removed while the sender was stopped, if the primary's clock was ahead of the sender's, or in a lost plant's last second.

**Cause.** Only names in both inventories were compared. A frame's time, which is the sender's, was compared with the moment. Times after the last look were refused only while frames still came.

**Fix.** `ChangesOutsideWal()` is the one comparison, for the sender and the vault. A sender dates its first look by the primary's clock, in a field that the inventory already had. For older senders the next beacon dates it. Frames' times have a type of their own there. Times after the vault's last look are refused, with a position.
The last second of an abandoned history is still restored by its last look once a later period exists.

**Test.** `SettingsTest`.
