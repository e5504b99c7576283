# Single sign-on

**Decision.** The controller is the OpenID Connect client. A laptop gets a code from the user's browser, or holds a device code, and hands it to any replica, which redeems it and checks the ID token. The laptop keeps the refresh token, encrypted with the controllers' key.

## The problem

A roll-out meant delivering 40,000 tokens, and a person whom the company had disabled could renew for good.

## Options

None of the rejected ones was built.

| Question | Rejected | Chosen |
|---|---|---|
| Who redeems the code | The laptop, which then shows an ID token. Renewals would depend on what the laptop chooses to ask, and each laptop would need a client secret and a second TLS path through its proxy | The controller. The nonce is a hash of the device's new keys, so no replica stores anything between the two requests |
| Where the refresh token is | In the log: a provider that rotates it adds an entry for each renewal. Only in a table: the loss of the database ends 400,000 logins. Only on the device: a lost reply loses the rotated token, and its reuse makes the provider end the login | On the device, and in a table only after a rotation. The copy with more rotations counts |
| How a laptop learns the network's key | A key in the command line, which people would have to be sent, as tokens are | A document behind the web PKI. The browser needs that for the provider anyway |
| The library | `openidconnect`: 23 more crates, with a second implementation of RSA and ECDSA. Its device flow is a loop in one process, and here each poll may reach another replica | `jsonwebtoken` on the existing aws-lc, for signatures and claims. The three requests are form posts through Weir's own dialer, which has the proxy logins |
| Whom a first login creates | Anyone whom the provider authenticates. With a public provider that is everyone, and a chosen name could match a policy's `users` | Only with `groups_claim` or `groups`, with a group of the topology, and under a name that nothing else has |
| A refused refresh | Revoke the device. The error is the same for a disabled user and for an expired token, so a password change would cut streams | The credential runs out, after at most 7 days. SCIM is the fast way |

## Wrong guesses

- A new field could be appended to an invitation or a device, as to a record. They are nested inside the account, so old records would not decode. The new fields follow the whole account, and zero padding supplies them for old records.
- Making `weir-enrollment` depend on `serde_json` broke type inference in a test of another crate. The command parses the document.

## Tests

`oidc-provider` 9.18 with Chromium runs both flows from a host behind Squid, with rotating refresh tokens. A real provider signs no bad token, so the wrong issuers, audiences, nonces, expiries and signatures come from a mock in weir-controller's tests.

## Not reached

- No run against Entra ID, Okta or Google. Their settings in the manual follow their documentation.
- `weir status` does not say that a renewal needs a new login until the credential has expired. Only the log does.
- A login must finish within the listener's handshake timeout, since its caller is anonymous until the provider answers.
- A device code is not bound to the device, so a user can be led to confirm a stranger's. That is the flow's known weakness.
- The admins' console and CLI do not use the provider.
