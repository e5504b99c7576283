# operator2-7: a restoration from a directory makes a grant permanent

Status: fixed

Found by a model tester.

**How it showed.** A grant was made while the relays were down, and the controller's disk was lost. The connector's directory restored it as a group without an end.

**Cause.** The directory had only the union of groups and grants, and the controller replaced both with it.

**Fix.** The directory has each grant's expiry, in a private record that 0.3.0 skips. Known grants stay grants.

**Not chosen.** Taking only removals from a directory needs no record. But after the loss of all logs it would drop every addition since the backup, permanent ones too.

**Cost.** A changed expiry signs a directory. A grant that a controller of 0.3.0 has made, and that no log has, still becomes permanent.

**Test.** `merge::grant_in_a_recovered_directory_keeps_its_end`.
