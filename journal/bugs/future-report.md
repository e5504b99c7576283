# future-report: a dead node is `ok` after the controller's clock is set back

Status: fixed

Found by a model tester.

**How it showed.** A connector died while the clock was ahead. After the correction it was `ok`, with its sessions, for the whole offset.

**Cause.** Any report from the future counted as recent.

**Fix.** One that is 15 s or more ahead has an unknown age, so the node is `unreported`. A replica with a slow clock shows all nodes so, where `offline` would be false.

**Test.** `status::report_from_the_future_shows_neither_a_working_node_nor_a_session`.
