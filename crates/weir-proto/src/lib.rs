//! Weir's protocol logic, free of sockets, clocks and threads.
