# A vault with no base copy gave no warning

**Found by** a model-run trial of the operator's tools.

**How it showed.** The first copy came on disks before the vault was switched on. The status was clean, and the export for a rebuild failed once the plant was lost.

**Cause.** Snapshots serve every restore, so nothing else needed a signed copy.

**Fix.** The mirror warns once no signed copy has led to the last period for 15 s, while the sender owes none and none is being imported.

**Test.** `test_a_vault_warns_while_no_plant_can_be_rebuilt_from_it`.
