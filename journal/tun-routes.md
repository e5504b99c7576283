# The device's routes: the table `local`, and rules by source

With routes in the main table, the access network chose where a service's packets went ([laptop-1](bugs/laptop-1.md),
[reports-2](bugs/reports-2.md)). The invariant is now that they leave by the device or are refused. Options marked *read* were
rejected from the kernel's behavior as a model recalls it, and not run.

| For new connections | Result |
|---|---|
| The main table, with a low metric | *Read.* A longer prefix or an earlier rule still wins |
| An own table, with a rule at priority 0 | *Read.* A rule that is added without a priority gets the one before the first. Behind a rule at 0 or 1, wg-quick's two rules both get 0, which reverses them and sends the local network into its tunnel |
| An own table, with a rule that moves ahead of the others | Every service's packets take a new VPN until the helper has reacted |
| **The table `local`** | Chosen. It precedes every rule, and the kernel removes the routes with the device. They have the scope `global`, so that the kernel does not look for a gateway on the device. IPv6 has no such scope, and [uses a rule](bugs/laptop2-7.md) |

Only the helper now withdraws a route. An open connection stays on the device by a rule for the device's source addresses. That
rule does move, to the last priority before all others ([laptop2-5](bugs/laptop2-5.md)). It matters only for a connection whose subnet is no longer captured.

| For an unconnected UDP socket | Result |
|---|---|
| A host route for each flow | It also takes the queries to a name server that has the same address |
| **A rule for the source port and the destination** | Chosen. It exists only while the destination has no route |

## What remains

- A connection whose subnet was withdrawn follows a new, earlier rule until the helper has moved its own, and follows a rule at priority 0 that is older than the helper's.
- The helper learns of a flow up to 0.1 s after its start.
- While the device is down or absent, only the pool is refused. An `unreachable` route for a subnet would outlive a killed helper, and block the next network that uses it.
- A network namespace's first rule, of any program, makes the kernel miss its local routes for a moment. A loop of `connect` to loopback beside `ip rule add` got `EINVAL` or a wrong source in 12 of 120 new namespaces, and in none of 120 that had had a rule.
