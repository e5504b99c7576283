# clients-22: a client's second connection or flow reaches another host of the same name

Status: fixed while the DNS answer has the first host; otherwise open

Found by a model tester.

**How it showed.** After another user had connected to a name's second host, 8 of 8 flows went there instead of to the host of the client's open stream. With a DNS server that gives one of two addresses at a time, up to 16 of 24 passive FTP transfers were refused.

**Cause.** A flow preferred the address of anybody's last stream, and a stream that of its service's last one.

**Fix.** Both first try the address of that client's last stream to that name and service. A flow without one takes any service's. At first the service was ignored, so a connection to a port that only one host has moved the client's other service there (review2-5, `stream_of_another_service_keeps_the_address_of_the_first`).

**What remains.** An address that the present answer lacks is not dialed. An open carries only the name, so FTP's data connection and a program that has resolved a moved name again send the same, and so do a rotating DNS server and a changed one. Staying with the host of an open stream would let one idle shell keep all of its client's new connections at the old host. A fix needs a synthetic address for each real one, and that address in the open. It was not built.

**Test.** `flow_and_second_stream_ignore_the_streams_of_other_clients_and_names` in `networks::tun::flows`. `known_issues::second_stream_stays_with_a_host_that_the_next_dns_answer_lacks` is expected to fail.
