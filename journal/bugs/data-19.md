# data-19: the start of a refused browser request reaches the service

Status: fixed

Found by a model tester of the client.

**How it showed.** 8,192 bytes of a refused request arrived, with its whole request line.

**Cause.** The filter saw only what the stream had credit for, and each chunk left before the verdict.

**Fix.** The filter holds back a request whose path exceeds 512 bytes or whose headers have begun, and the pump reads on to the verdict without credit. A program that sends a part of a head and awaits a reply must not hang, so the hold ends after 3 s, once, or at 4 MiB. A browser writes its head at once.

**Failed attempts.** None.

**Test.** `interfaces::guards::no_part_of_a_long_or_split_refused_request_reaches_the_service`, which fails without the fix.

**Rerun.** `client/refused_request_partly_delivered.py` holds: the service received 0 bytes.

**Cost.** A tunnel that starts with an incomplete HTTP head is delayed by up to 3 s. A held head is outside `buffer_limit`.
