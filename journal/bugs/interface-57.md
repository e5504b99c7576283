# interface-57: some database URLs that libpq accepts fail

Status: open

Found by a model tester of the operator's tools.

**How it showed.** In `database_urls.py`, `init` failed with five URLs with which `psql` connects, such as one with `#` in the password.

**Cause.** The URL is parsed by the WHATWG rules instead of libpq's, and the driver's lookup in the password file differs too.

**No fix was tried.** It needs a parser of libpq's syntax, which would also change the meaning of `+` in URLs that work today. Percent-encoded values work.

**Test.** `known_issues::database_password_may_hold_the_characters_that_libpq_accepts` of weir-controller is an expected failure.
