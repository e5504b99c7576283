# site-15: a slow uplink never delivers its spool

Status: fixed

Found by a model tester.

**How it showed.** After an outage with 5,000 streams, 256 kbit/s delivered no row in 150 s.

**Cause.** A request had up to 16,000 entries and 25 s, and each retry was the same.

**Fix.** A request starts with 256 entries, doubles after one that took under 5 s, and shrinks after 12 s or a failure. The finder's case takes 39 s, of which the link needs 35.

**Test.** `request_size::tests::batch_crosses_a_link_of_any_rate_once_and_in_order` of weir-endpoint.
