# scale-5: a site's outage doubles the circuits

Status: fixed

Found by a model tester with 1,500 clients. After an outage of 8 s, 3,000 circuits became 5,970. Relays that had been two thirds full then refused 25 to 42% of all opens for good.

**Cause.** A session stopped taking new streams when its connector went missing, and never took them again. The next stream made a second session, and the first kept its circuits for its one old stream.

**Fix.** An outage only suspends a session's opens, unlike a drain or a revocation. When it resumes with streams, it takes them again, and the sessions that were created meanwhile end with their last stream.

**Test.** `failure::leases::a_session_that_resumes_takes_the_new_streams_again` in the simulator.
