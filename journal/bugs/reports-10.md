# reports-10: a PAC file keeps selecting the office's proxy outside the office

Status: fixed

Found by a model tester.

**How it showed.** A script that tests `isResolvable` on an internal name left the client offline until its restart.

**Cause.** The script's lookups got the dialer's answers: the last good one after a denial, and synthetic ones.

**Fix.** They have a resolver of their own, which keeps no answer after a failure and bypasses the device.

**Cost.** A passing DNS failure makes a name unresolvable for the script, as in a browser.

**Test.** `pac_script_gets_no_earlier_answer_after_a_denial` in `weir-transport`.
