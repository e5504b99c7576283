# A laptop that had gone stayed online, and its last contact then moved backwards

- **Found by** a model tester, with a client stopped by SIGSTOP. The same as console-2.
- **Cause:** a connector listed a parked session while it had a subflow, and the controller took the report's time as a contact. Afterwards only the stream's start was left.
- **Fix:** a connector lists a session only while a subflow is not suspect, and names its device. Before a report replaces one that had another device, the controller saves that device's contact. Reporting parked sessions with their age was rejected: the contact would be lost again at the lease's end or with the connector.
- **Result:** `online` for 5 s instead of 71 s or more, and a last contact within 2 s, in one run.
- **Cost:** 17 bytes for each session in a report, and one read for each report. The devices follow the released message, so a connector repeats a report without them if a controller of 0.3.0 refuses it.
- **Tests:** `show_follows_a_laptop_that_sleeps_with_an_open_stream`, `last_contact_outlasts_the_session_on_*`.
