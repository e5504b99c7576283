# operator2-7: a restoration from a directory makes a grant permanent

Status: fixed

Found by a model tester.

**How it showed.** A grant was made while the relays were down, and the controller's disk was lost. The connector's directory restored it as a group without an end.

**Cause.** The directory had only the union of groups and grants, and the controller replaced both with it.

**Fix.** The directory has each grant's expiry, in a private record that 0.3.0 skips. Known grants stay grants.

**Not chosen.** Taking only removals from a directory needs no record. But after the loss of all logs it would drop every addition since the backup, permanent ones too.

**Cost.** A changed expiry signs a directory. A grant that a controller of 0.3.0 has made, and that no log has, still becomes permanent.

**Corrections.** A second model tester found that the first fix read the record only if the groups differed too, and so missed a changed expiry. It is now read whenever it differs from the log's. That fix also let a merge undo `grant --end` of a restored grant, since neither the shared state nor the ending branch had that grant. The log now records the [withdrawal](merged-withdrawal.md).

**Tests.** `merge::end_of_a_restored_grant_outlasts_the_return_of_its_entry` and `merge::grant_in_a_recovered_directory_keeps_its_end`.
