# SCIM

**Decision.** Each SCIM request is one entry of the controllers' log. A user or group is a record of its own, a membership is part of the technician's account, and a change of members edits the account's groups as `set-groups` would. The figures are in [the manual](../docs/performance/control-plane.md#400000-devices).

## The problem

A leaver kept access until someone ran `sync`, and `sync` had to guess what a spreadsheet meant.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where the attributes are | In the account. Every login and group change would copy them into the log, on every relay's disk | Their own record, with six attributes and at most 4 KiB |
| Existing technicians | Replace their groups at the takeover. Providers create users before groups, so a first import would cut every stream | They keep their groups until SCIM removes one, or sends a whole list of members without them. An import that agrees with the network changes no directory |
| The filter parser | `scim_v2`, which has the RFC's grammar. Entra ID also sends `emails[type eq "work"].value eq "x"` | About 120 lines, with a fuzz target |
| A group's `PATCH` | Edit the group's JSON. One request then costs as much as the group is large, and Okta sends one for each member | Members are a set of changes, and the answer is 204 |
| When to answer | After the database alone. A lost takeover makes the later deactivation a 404, which a provider takes for done | After one relay, and after half of them if access is taken away |
| The limit on removals | For each request, as in `sync`. A provider removes people one request at a time | For each day, in the log, so that replicas share it |
| `sync` beside SCIM | Refuse it. A pilot with ten users would stop the nightly revocations of everyone else | It leaves SCIM's technicians alone |

## Speed

Waiting for a relay made each user cost three polls, each with a TLS handshake. On one busy CPU and one connection, an import ran at about 95 users a second. With [one connection for a relay's polls](enrollment-rate.md) it ran at 157. The two runs had 400,000 and 40,000 devices, and the machine's load differed. At a load average of 200 the same build managed about 50 a second, which misses the target of 133.

## What an independent test changed

A model tester ran SCIM beside logins on real processes. Each of these now has a test.

| Fault | Fix |
|---|---|
| A deletion dropped the account's subject, so a user whom an admin had revoked could sign in to a new account | A revoked account keeps its subject |
| After a takeover, groups from a login's claim stayed for good | They follow the claim, and a whole list of members removes them |
| One person's removal from ten groups used up the day's limit | A technician counts once |
| The conversion of names dropped other scripts, so `非IT` (non-IT) was `it` | Only spaces and ASCII punctuation are converted, and none is trimmed |
| A merge of two branches of the log took the later account's link, and so undid `link --none` | Subjects and memberships are merged one by one |
| A deactivation without a quorum got status 200 | 503 |
| After the loss of every copy of the log, a device that had signed in renewed without the provider | It must sign in again |

## Commands beside SCIM

Only `sync` knew about SCIM. A model read every other writer of an account, and each of these now has a test.

| Command | What it did | Now |
|---|---|---|
| `invite` with groups, also from a file | The token replaced the groups, and no later request of the provider restored them | Refused with its line, unless they are the same. Ignoring them would hide a stale file |
| A token from before the takeover | The same, when it was used | The takeover removes its groups |
| `invite --re-enroll` | Reinstated a user whom the provider had deactivated | Refused |
| `set-groups` | Added or removed a group of SCIM | Refused if the change contradicts that group's members. Other groups stay the admin's |
| `add-admin`, `add-token`, `apply` | Took the name of a deactivated user, and dropped its link | Refused |
| `link --none` | Claimed that the user could no longer sign in, although `externalId` links it again | The message says so. A change of the issuer needs that behavior |

## Not reached

- No run against Entra ID or Okta. The tests send the requests that they document.
- One connection imports one user for each round trip to the nearest relay. Only loopback was measured.
- A filter without an index parses every user, on one of the controller's two threads.
- Additions have no limit, unlike the grants of `sync`.
