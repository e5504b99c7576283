# control-4: the upgrade gives a withdrawn group back

Status: fixed

Found by a model tester.

**How it showed.** A technician was reinstated with fewer groups and revoked again. After the upgrade, `invite --re-enroll` gave the first groups. From 0.2.0, a reinstated name with `set-groups` became `unknown`.

**Cause.** The import ignored the groups of a revoked token, and took groups beside a revocation for an enrollment.

**Fix.** The newer row has the groups, and an unused token from after the revocation rules out that enrollment.

**Test.** `upgrade::revoked_token_of_an_earlier_release_has_set_the_groups_of_a_reinstatement`. The second case has only the finder's script, which needs that release.
