# A superuser's function read other mirrors' shared memory

**Found by** reading the design.

**How it showed.** A reader who could run SQL through a superuser's function read `/dev/shm/PostgreSQL.*` by `pg_read_binary_file`. Those files hold the parallel queries' rows of all servers of that Unix user.

**Cause.** PostgreSQL makes its files directly in `/dev/shm`, so Landlock must allow all of it.

**Fix.** The library in the standby refuses to open those files, and the mirrors' own records there, by any path. The server uses `shm_open`, which does not pass through it.

**Cost.** A `realpath` for each file that is opened by an absolute path. Tables are not. Code in an untrusted language is not bound, but the mirror refuses those who could run it.

**What failed.** The other half is no bug: that reader reads all of this mirror, as he reads all of the plant through the same function.

**Test.** `test_a_superusers_function_cannot_read_another_servers_shared_memory`.
