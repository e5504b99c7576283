# promises-2: a library's warnings had no `event`

Status: fixed

**Found by** the model that made the last promise check. The database driver's warnings, as after PostgreSQL's crash, had only `message`, although the manual says that every line has `event`.

**Fix.** The formatter adds `library_message` to a line without one. **Test.** `panic_on_another_thread_ends_the_process_after_writing_every_line`.

The same check found that the manual's "bodies keep their framing" was false for the HTTP proxy, which adds or removes chunking on purpose. The manual is corrected.
