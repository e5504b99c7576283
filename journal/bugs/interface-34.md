# interface-34: `weir connect` shuts down an output socket that others share

Status: fixed

Found by a model tester of the clients.

**How it showed.** With a journal's socket as standard output, a later error message was lost, and the calling script died of SIGPIPE.

**Cause.** EOF was passed on with `shutdown` on any socket, which affects every process that holds it.

**Fix.** Only a TCP socket, or one that is both input and output, is shut down. Any other is closed like a pipe.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_leaves_an_output_socket_that_is_not_its_input_usable`, which fails without the fix.

**Rerun.** `connect_shared_output_socket.py` holds in both modes.

**Cost.** The reader of such a socket gets EOF only when its other writers have closed it.
