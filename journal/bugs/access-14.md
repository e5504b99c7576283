# access-14: eight differences from libpq

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** Weir ignored `root.crl`, `PGREQUIRESSL`, `PGSERVICE` and `PGSSLMINPROTOCOLVERSION`. It failed on a silent first address, on both kinds of certificate in PostgreSQL's manual, and on `hostnossl`.

**Cause.** Unlisted variables were not read, one timeout covered all addresses, certificates had to follow the web PKI, and `prefer` never tried plaintext.

**Fix.** `PGREQUIRESSL` and the TLS version limits are honored. A default revocation list, `PGSERVICE`, `PGREQUIREPEER` and other values of `PGSSLSNI`, `PGSSLCERTMODE` and `PGSSLNEGOTIATION` are refused, as the other unsupported settings are. Each address has its own timeout. A certificate may be its own root, have version 1 if a root signed it directly, or have only a common name. `prefer` without a root certificate tries plaintext if the server rejects the TLS session.

**Failed attempts.** None.

**Test.** `database::certificates_of_the_postgresql_manual_and_plaintext_rules_work_as_with_libpq` of weir-controller, which fails without the fix. The unit tests `no_variable_or_default_file_that_restricts_libpq_is_ignored` and `silent_address_does_not_hide_the_next_one` need the new code to compile, so each fault was put back instead. The first fails if `PGREQUIRESSL`, `PGSERVICE`, `PGSSLMINPROTOCOLVERSION` or `root.crl` is ignored, and the second if a timeout ends the search.

**Rerun.** All eight cases of `operator/libpq_differences.py` agree.

**Cost.** The dependency x509-parser. A controller with one of the refused settings no longer starts. A version 1 certificate under an intermediate that `sslrootcert` lacks is still refused.
