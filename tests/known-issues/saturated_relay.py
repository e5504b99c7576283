#!/usr/bin/env python3
"""No transfer may wait 5 s for a byte behind a relay with a full CPU.

Usage: saturated_relay.py WEIR_BINARY [percentile=50]
With percentile=50, it suffices that half of the transfers never do.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios/saturated-relay.toml"
MIN_CPU_COUNT = 4
MAX_PAUSE_MS = 5000

if len(os.sched_getaffinity(0)) < MIN_CPU_COUNT:
    print(f"it needs {MIN_CPU_COUNT} CPUs")
    sys.exit(77)
# A scenario pins nodes to its first CPUs, which another case may be using.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-MIN_CPU_COUNT:])
command = [Path(sys.argv[1]).with_name("weir-load"), "scenario", SCENARIO_PATH]
lines = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()
results = [json.loads(line) for line in lines if line.startswith("{")]
if not results:
    sys.exit(2)
median_ms, longest_ms = (results[0]["figures"][name] for name in ("median_longest_pause_ms", "longest_pause_ms"))
print(f"the longest pause of the median transfer was {median_ms:.0f} ms, and of any {longest_ms:.0f} ms")
sys.exit((median_ms if "percentile=50" in sys.argv[2:] else longest_ms) > MAX_PAUSE_MS)
