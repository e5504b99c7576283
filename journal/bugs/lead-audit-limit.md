# lead-audit-limit: `audit` omits older entries without saying so

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** By reading: `audit NAME` stopped at 100 entries, although the response to a stolen admin credential is to undo what it shows.

**Cause.** The default of `--limit` applied silently.

**Fix.** The command asks for one more entry, and says on standard error that older ones exist.

**Failed attempts.** None.

**Test.** `administration::audit_says_when_it_omits_older_entries` of weir's `control_plane`, which fails without the fix.

**Rerun.** There was no script. The test runs real processes.

**Cost.** None.
