# A superuser's function ended all sessions, or read the key file

**Found by** reading the journal (K20, K21).

**Cause.** The sandbox stopped `COPY TO` and `lo_export` by killing the process, and PostgreSQL then ends all others. Without Landlock, nothing kept such a function from the mirror's key file.

**Fix.** `preload/named_files.cc` raises an ordinary error at the `umask` that comes before those writes. The kernel's rule stays behind it. Without Landlock, it also refuses `open` and `fopen` of any file
whose real path is outside the list that Landlock would have been given, and of a process's memory in `/proc`.

The first attempt kept the standby from starting: it refused directories, which Landlock does not.

**Cost.** Without Landlock, a `realpath` for each file that is opened by an absolute path. The library binds only code that goes through those two calls, which is weaker than the kernel.

**Tests.** `test_a_function_that_writes_a_file_ends_nobody_elses_session`, `GateTest.ASuperusersFunctionCannotWriteFiles`, and `GateTest.ASuperusersFunctionCannotReadTheMirrorsKeyOnAKernelWithoutLandlock`.
