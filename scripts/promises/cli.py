"""Runs the scenarios in parallel processes and prints what each recorded and violated."""

import argparse
import contextlib
import dataclasses
import itertools
import json
import os
import random
import resource
import shutil
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .checks import check_record, is_established, measure_delays
from .degradation import enter_network_namespace
from .harness import Harness
from .planted import run_planted_faults
from .record import Record
from .scenarios import DEVICE_SCENARIOS, PACKET_SCENARIOS, SCENARIOS
from .tun import enter_private_namespaces
from .upgrades import PREVIOUS_BINARY

PLANTED = "planted_faults"
EXAMPLE_COUNT = 3
# A scenario uses about half a CPU.
MIN_JOB_COUNT = 2
MAX_JOB_COUNT = 10
ROOT_SCENARIOS = [*PACKET_SCENARIOS, *DEVICE_SCENARIOS]
RATE_CHECKS = ("unfair_share", "rate_limit", "unused_limit")


def count_kernel_drops() -> int:
    """Returns how many TCP segments this host has dropped for lack of memory. They can include a FIN or a reset."""
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("TCPRcvQDrop")])


def summarize_record(record: Record) -> list[str]:
    byte_count = sum(end.received_bytes for stream in record.streams for end in stream.get_ends())
    lines = [f"{len(record.streams)} streams, {byte_count} bytes compared, {len(record.faults)} faults"]
    slowest: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for fault, stream in itertools.product(record.faults, record.streams):
        for check, _, delay, _ in measure_delays(stream, fault) if is_established(stream, fault) else []:
            delays = slowest[f"{fault.action} of {fault.node.split('-')[0]}"]
            delays[check] = max(delay, delays[check])
    for kind, delays in sorted(slowest.items()):
        texts = (f"{check.removeprefix('late_')} {delay:.2f} s" for check, delay in delays.items())
        lines.append(f"  {kind}: slowest {', '.join(texts)}")
    return lines + [f"  {it.description}: {it.value:.3f}" for it in record.bounds if it.check in RATE_CHECKS]


def run_scenario(name: str, binary: Path, directory: Path, seed: str) -> tuple[bool, list[str]]:
    """Returns whether the scenario passed, and its report."""
    if name == PLANTED:
        results = run_planted_faults(binary, directory, seed)
        missed = [f"  MISSED {fault}" for fault, is_detected in results.items() if not is_detected]
        return not missed, [f"{sum(results.values())} of {len(results)} detected", *missed]
    if name in PACKET_SCENARIOS:
        enter_network_namespace()
    elif name in DEVICE_SCENARIOS:
        enter_private_namespaces()
    violations: dict[str, list[str]] = defaultdict(list)
    initial_drop_count, started_at = count_kernel_drops(), time.time()
    with contextlib.ExitStack() as cleanup:
        harness = Harness(binary, directory, seed, cleanup)
        try:
            SCENARIOS[name](harness)
        except (TimeoutError, subprocess.SubprocessError) as error:
            violations["no_recovery"].append(str(error))
        harness.finish_scenario()
    for check, description in check_record(harness.record):
        violations[check].append(description)
    (directory / "record.json").write_text(json.dumps(dataclasses.asdict(harness.record)))
    (directory / "violations.json").write_text(json.dumps(violations, indent=1))
    lines = summarize_record(harness.record)
    lines[0] += f", {time.time() - started_at:.0f} s"
    if drop_count := count_kernel_drops() - initial_drop_count:
        lines.append(f"  the host dropped {drop_count} TCP segments for lack of memory, which is an unplanned fault")
    for check, descriptions in violations.items():
        lines.append(f"  VIOLATION {check}: {len(descriptions)}")
        lines.extend(f"    {description}" for description in descriptions[:EXAMPLE_COUNT])
    return not violations, lines


def parse_arguments() -> argparse.Namespace:
    names = [*SCENARIOS, PLANTED]
    parser = argparse.ArgumentParser(description="Checks Weir's promises under faults. See docs/promises.md.")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[2] / "target/release/weir")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32), help="default: random")
    job_count = min(max(len(os.sched_getaffinity(0)) // 2, MIN_JOB_COUNT), MAX_JOB_COUNT)
    parser.add_argument("--jobs", type=int, default=job_count, help="scenarios at once (default: %(default)s)")
    parser.add_argument("--scenarios", nargs="+", choices=names, default=names, metavar="NAME", help=", ".join(names))
    parser.add_argument("--skip", nargs="+", choices=names, default=[], metavar="NAME", help="scenarios to leave out")
    options = parser.parse_args()
    options.scenarios = [name for name in options.scenarios if name not in options.skip]
    if not options.binary.is_file():
        parser.error(f"--binary {options.binary} does not exist; run `cargo build --release -p weir`")
    if "previous_release" in options.scenarios and not PREVIOUS_BINARY.is_file():
        parser.error(f"previous_release needs {PREVIOUS_BINARY}; run `scripts/build-previous-release`")
    if os.geteuid() != 0:
        print("Not root: skipping the check of confirmed_offset against the data that an aborting reader left unread")
    if os.geteuid() != 0 and (skipped := [name for name in options.scenarios if name in ROOT_SCENARIOS]):
        print(f"Not root: skipping {', '.join(skipped)}")
        options.scenarios = [name for name in options.scenarios if name not in skipped]
    return options


def main() -> int:
    options, started_at = parse_arguments(), time.time()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    directory = Path(tempfile.mkdtemp(prefix="weir-promises-"))
    print(f"seed {options.seed}, output directory {directory}", flush=True)
    failures: dict[str, str] = {}
    # A scenario's listeners and stuck threads end with its process.
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as executor:
        futures = {
            name: executor.submit(
                run_scenario, name, options.binary.resolve(), directory / name, f"{options.seed} {name}"
            )
            for name in options.scenarios
        }
        for name, future in futures.items():
            has_passed, lines = future.result()
            report = f"{name}: " + "\n".join(lines)
            if has_passed:
                print(report, flush=True)
                shutil.rmtree(directory / name)
            else:
                failures[name] = report
    if failures:
        print(*failures.values(), sep="\n")
    else:
        directory.rmdir()
    print(f"FAILED {', '.join(failures)}" if failures else "passed", f"in {time.time() - started_at:.0f} s")
    return int(bool(failures))
