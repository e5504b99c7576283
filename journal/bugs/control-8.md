# control-8: after a restoration, `access` says that nobody reached a service

Status: fixed

Found by a model tester.

**How it showed.** A query with 20 streams had no row and no gap once the controller's disk was replaced, if the connector had ever restarted. With a connector of version 0.3.0 it still did after the first fix.

**Cause.** That of [site-4](site-4.md). That version reports no coverage.

**Fix.** The same. The time before the first known process of that version is a gap if the database was restored since, or if that process's first entries are missing.

**Test.** Those of site-4, and `access::restoration_leaves_a_gap_before_a_process_of_version_0_3_0`.
