#!/usr/bin/env python3
"""No stream may be lost when all relays restart on starved CPUs.

Usage: restart_storm.py WEIR_BINARY
"""

import json
import os
import subprocess
import sys
from pathlib import Path

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios/restart-storm.toml"
# One for each relay, and one for the other nodes.
MIN_CPU_COUNT = 4

if len(os.sched_getaffinity(0)) < MIN_CPU_COUNT:
    print(f"it needs {MIN_CPU_COUNT} CPUs")
    sys.exit(77)
command = [Path(sys.argv[1]).with_name("weir-load"), "scenario", SCENARIO_PATH, "--variant", "seventh"]
lines = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()
results = [json.loads(line) for line in lines if line.startswith("{")]
if not results:
    sys.exit(2)
lost_count = results[0]["figures"]["lost_streams"]
print(f"{lost_count:.0f} streams were lost")
sys.exit(lost_count > 0)
