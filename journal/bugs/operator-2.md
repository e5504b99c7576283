# operator-2: the upgrade discards the spool of version 0.3.0

Status: fixed

Found by a model tester.

**How it showed.** The new connector renamed the old one's files to `.damaged`, and 0 of 20 streams got a row.

**Cause.** A checksum had been appended to the file, under the same extension.

**Fix.** The contents are as in 0.3.0 again, and the checksum is in the name. Each release reads the other's files.

**Test.** `spool::tests::files_are_exchanged_with_version_0_3_0` of weir-endpoint.
