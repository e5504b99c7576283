# site-5: a stream on port 443 outlasts the move of its name

Status: fixed

**Found by** a model tester. A service had `port = 22` and an entry `git.corp.example:443`. After the name had moved, a stream on 443 still sent requests to the previous host.

**Cause.** The default of `keep_streams` was true if either the stream's port or the service's was a session's.

**Fix.** The stream's port alone decides, as the manual says. The service's port stands in only if the request named none.

**Cost.** SSH on an entry such as `:2222` needs `keep_streams = true` to outlast a move.

**Test.** `destinations::a_stream_outlasts_the_move_of_its_name_only_on_a_session_port` of weir-directory.
