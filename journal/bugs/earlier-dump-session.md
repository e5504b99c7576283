# earlier-dump-session: a dump of 0.3.0 revives a console session

Status: fixed

Found by a model tester.

**How it showed.** A session from before the upgrade logged out after it, and worked again once the dump from before the upgrade was loaded.

**Cause.** That dump restores the sessions and leaves the count of logouts, whose table it does not know.

**Fix.** A session's id has another context than in 0.3.0, so no row of that release counts.

**Cost.** The upgrade ends the console's sessions once.

**Test.** `console::session_that_a_dump_of_version_0_3_0_restores_is_invalid`.
