# A restart lost a directory's members

**Found** among the known issues. A hub that started while its directory was down refused every member of its groups, even those who log in by certificate.

**Cause.** The last members were kept only in memory.

**Fix.** The hub keeps them in `known-members.json`, with the `ldap.base` and `ldap.attribute` that they belong to. A start still asks the directory first. A file that cannot be brought up to date is removed.

**Cost.** A new file in `data_dir`, which holds people's names and may be deleted. Somebody who left while the hub was stopped gets in by certificate or ticket until the directory answers.

**Test.** `test_directory_in_trouble.py`.
