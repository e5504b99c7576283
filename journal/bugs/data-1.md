# data-1: a download loses its end 64 s after the service's clean close

Status: fixed

Found by model testers of the connector, the client and the request history.

**How it showed.** A paused or slow reader got 128,404 of 350,000 bytes and a reset, with no fault.

**Cause.** The service's kernel forgets a closed socket after 60 s, and answers the connector's next keepalive probe with a reset. The pump took every socket error for the application's reset, and started the flush timer.

**Fix.** `local_socket::check_connection` recognizes a reset that answers a probe after a FIN, and reports no error. Any other failure after a FIN starts no timer unless it loses data of the far end: the data and the FIN are delivered, and the reset follows once they are confirmed. A FIN for a socket that has closed counts as delivered, so the stream completes. Keepalive stays on, so a half-closed host that vanishes is still found.

**Failed attempts.** None.

**Test.** `networks::service_sockets::response_and_fin_wait_for_a_paused_reader_after_the_service_socket_has_failed`, which fails with cdf109b.

**Rerun.** `history/closed_service_keepalive.py`, `connector/closed_service_truncates.py`, `client/download_cut_after_clean_close.py` and `client/paused_curl_download_cut.py` hold, once each.

**Cost.** Two system calls instead of one for each periodic check of a socket. Not measured.
