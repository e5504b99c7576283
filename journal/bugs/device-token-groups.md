# device-token-groups: after a restoration, a new technician enrolls without groups

Status: fixed

Found by a model tester.

**How it showed.** After `skip-catch-up`, `invite bo --device laptop --group field` was followed by `--reissue`, or by a token for a second device. The device that enrolled had no group and no access. It had `field` in 0.3.0, and without the restoration.

**Cause.** Since [device-token-merge](device-token-merge.md), such groups wait in the token for `credential_lifetime` after the restoration. A reissue dropped them with the token, and a second token that named groups removed them from the first.

**Fix.** While the name has no device, a token without `--group` inherits the deferred groups, and one with `--device` and `--group` replaces those of the earlier tokens. They still apply only when a token is used.

**Test.** In weir-controller's `merge`, `later_token_of_a_new_technician_keeps_the_deferred_groups_after_a_restoration`.
