# links-9: a download's acknowledgements fill a narrow uplink

Status: fixed, except at 64 kbit/s beside other interactive traffic

Found by a model tester of links.

**How it showed.** At 4 Mbit/s down, 128 kbit/s up and 700 ms, one download delayed keystrokes by 1.7 to 3.7 s at the median, and up to 9 s.

**Cause.** Records took turns on 11 connections, so TCP acknowledged nearly every packet. The controller saw only the forward queue.

**Fix.** On a long path a transfer sends runs of four packets on each connection, and dials fewer of those. A link [tests a reverse queue](../acknowledgements.md) with one pause, and counts its own as queueing delay.

**Cost.** Where acknowledgements limit a download, it is up to a third slower than with a full uplink. Beside another program's upload it lost up to a fifth.

**Tests.** `rate_control::access_link`: `a_download_slows_down_before_its_acknowledgements_fill_the_uplink` and `a_download_does_not_yield_to_another_programs_upload`.
