# A web console, and defaults from the network

**Problem.** A help desk needed an admin's command line, and a new forward or trusted host needed an edit on 40,000 laptops. docs/console.md has the console's figures. Only the chosen designs were built.

## The console

| Decision | Alternative | Reason |
|---|---|---|
| Pages rendered by the controller, with no script | A script that calls the JSON API | The API's lists have no pages, so a browser would download 40,000 people and 80,000 sessions. Without scripts, the content security policy can forbid them all, and links and forms work by keyboard |
| `maud` templates | Formatted strings | Escaping is the default, and only the style sheet is exempt |
| The style sheet inside each page | A file | A connection carries one request, and no address is exempt from the login |
| A cookie with the hash of the token's secret and a nonce, whose own hash is in the database | The token as the cookie; a signed cookie; sessions in memory | The first would give a thief the whole API, the second survives a logout, and the third fails with two replicas |
| `SameSite=Lax`, `Sec-Fetch-Site` and a key in each form | `SameSite=Strict` | A link from a ticket should open the page. Every port of a host is one site, so `Strict` would not stop a page behind a local forward |
| Plain HTTP on loopback for `weir dev` | A self-signed certificate | The link would open on a warning |
| Relays report their links' round trips | Clients report each hop's | An idle client sends nothing more |
| A page of the access record ends with a whole millisecond | An offset | New rows would shift the pages, and a cursor of time alone would skip streams that share it |

The slowest pages decode all 80,000 sessions for each request, in about 90 ms. A cache was not needed for the target of 1 s.

**Wrong guess.** A busy `console_listen` first stopped the controller. Five tests that copy `weir dev`'s file for a second replica then failed, as a user's script would have. It is now only logged.

## Client defaults

| Decision | Alternative | Reason |
|---|---|---|
| One record for each key, as TOML text | A typed record | A client skips a key that it does not know, and the file's parsers check both |
| A fixed list of keys | Every key | A wrong `[dialer]` would cut laptops off from its correction, and `allow_remote` would let one edit expose every identity |
| A busy port costs only that forward | An error at startup, as for the file | A client that does not start never gets the correction |

## Not reached

- A login through the identity provider. The console takes API tokens.
- A session does not name its device, so with two devices the verdicts are listed and not marked on a path.
- Changes of `socks`, `http`, `tun` and the limits wait for the client's next start.
- An admin cannot see which defaults a laptop's file overrides.
- Firefox, Safari and a screen reader are untested.
