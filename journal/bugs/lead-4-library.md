# lead-4-library: a library stream that is dropped with unread data counts as complete

Status: fixed

Found by a model tester, as the second part of lead 4.

**How it showed.** The service read a clean EOF, and `wait_closed` returned `Ok`, although the program had discarded data. A socket would have been reset.

**Cause.** Tokio's duplex pipe shows every drop as EOF. Its two buffers of 256 KiB were also outside `buffer_limit`, as in limits-5.

**Fix.** The library has its own pipe. Dropping an end with unread input is a reset. Beyond 4 KiB, each direction's capacity counts against the budget of kernel receive buffers, and an empty one holds no memory. Bytes in the pipe count as confirmed, which is true: like a kernel's, they stay readable after a reset.

**Failed attempts.** None.

**Test.** `interfaces::library::dropping_a_stream_is_a_reset_only_if_data_is_unread`, which fails with the check for unread input removed, and `pump::pipe::tests::unread_pipes_stay_within_the_budget_and_return_it`.

**Rerun.** The lead has no script.

**Cost.** An allocation each time that a pipe stops being empty. Not measured.
