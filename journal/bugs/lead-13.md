# lead 13: the controller's files, mass renewals and short credentials

Status: partly fixed

Found by reading, by a model tester of the operator's tools.

| Part | Result |
|---|---|
| A failed write of `published-directory` is not repeated | Fixed with [state-3](state-3.md) |
| A stopped replica's `network-key` misses a rotation | Fixed as [state-26](state-26.md) |
| Cleaning the temporary directory removes the tunnel's socket | Fixed as [state-27](state-27.md) |
| A forced retirement with 40,000 clients needs more renewals than fit in the hold | Waiting renewals now share one write, up to 1,024 of them. `renewal::simultaneous_renewals_share_their_writes` of weir-controller fails without that. The case was not run with 40,000 clients, and the rate was not measured |
| A short `credential_lifetime` shortens the time without a controller | No fix is possible: only a controller can extend a credential, and an expired one must be refused. docs/configuration.md gives the share that remains. `control_plane::renewal::known_issues::network_with_short_credentials_runs_without_a_controller` is expected to fail |
