# The memory limit misled libxml2

**Found by** a model-run test of a mirror's answers. At `reader_memory_mb`, a good document was called bad, `xmlelement` gave an empty text, and one `xpath()` crashed the standby.

**Cause.** `RLIMIT_DATA` makes `malloc` fail in any library. On a plant that hardly happens, so those paths are little tried.

**Fix.** The shim wraps `malloc` and its kin. A failure outside the server's own program ends the session with 53200. Within it, the next error counts as a refusal, whatever its SQLSTATE.
A hub preloads that part of the shim.

**Cost.** One more call for each allocation. A reader that meets the limit in a library loses its session. A library's own `mmap`, and its own threads, still get the failure.

**Tests.** `test_at_the_memory_limit_a_library_answers_rightly_or_its_reader_fails_alone` and `test_at_the_memory_limit_a_good_document_is_not_called_bad`.
