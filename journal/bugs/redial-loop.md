# redial-loop: a connector attaches to one relay again and again

Status: open

**Found by** fresh simulator seeds at c0483671. Seeds 1000520021241 and 1000520035729 exceed 25 dials of one relay in 10 s, and fail alike at afa9a0df.

**How it shows.** After a handover, while other relays are cut off, the connector attaches to one relay every 20 to 100 ms. It logs no `link_closed`, so it closes those links itself. No stream was lost up to that check.

**Cause.** Not traced. `plan_links` may close a link as surplus, and select its relay again as a replacement.

Seed 520011483 of the same sweep ends with 7,184 bytes reserved at an idle connector, also at afa9a0df. That is not traced either.

**Not tried.** Both were found after the data path's last checks.

**Test.** `seeds::known_issues::a_connector_neither_repeats_its_dials_nor_keeps_a_reservation`.
