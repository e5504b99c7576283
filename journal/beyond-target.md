# Beyond the target load

## Question

Which resource runs out first when the load on the same relays doubles, or rises fivefold, and does the network then refuse work, lose nothing and recover?
One machine carries an eighth of the target and has no ports that fill. A fifth of the network, 26 hosts, has the same load for each relay as the whole.
