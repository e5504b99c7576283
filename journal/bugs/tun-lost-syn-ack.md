# tun-lost-syn-ack: `connect` hangs if the device's SYN-ACK is lost

Status: fixed

Found by a model reading the code.

**How it showed.** With a firewall rule that dropped one SYN-ACK, `connect` never completed although the service had a connection.

**Cause.** The splicer forgot the handshake when it sent the SYN-ACK, so a repeated SYN started an attempt whose mirror already existed.

**Fix.** It keeps the handshake until the application's next segment or the mirror's reset, and repeats the SYN-ACK.

**Cost.** None.

**Test.** `connect_completes_after_a_lost_syn_ack` in `networks::tun::connections`.
