# rollout-9: a query by an unknown name answers "nobody"

Status: fixed

Found by a model tester.

**How it showed.** `access --service payroll.corp.example` exited with 0 and no row, although that host had just been reached. The console did the same.

**Cause.** The name was only compared with the rows.

**Fix.** A name that neither the network nor the record has is an error, which suggests the service of a host and similar names.

**Cost.** A script that asks for a name before it exists gets an error.

**Test.** `access::period_has_the_streams_that_were_open_in_it_and_an_unknown_name_is_refused`.
