# rollout-3: with the .deb, the documented upgrade upgraded nothing

- **Found by** a model tester, who followed the manual under systemd.
- **Showed:** `install weir /usr/local/bin/` and the restart succeeded, and the service still ran the old `/usr/bin/weir`.
- **Cause:** the package's units name `/usr/bin`, and the Upgrade section knew only the manual installation.
- **Fix:** each block replaces the binary that is installed, and the section gives the package's own command.
- **Test:** `scripts/check-deb` runs the section's `install` lines on an installed package.
