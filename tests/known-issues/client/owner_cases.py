#!/usr/bin/env python3
"""C7, C14, B1: the client's own user (1000), the only person on the machine, must be served.

mode=group: `forward add` edits the user's own file, whose group is root after `chown USER FILE`. control=1 has group 1000.
mode=hidepid: the user writes to a forward and closes while the client is paused for 0.3 s, under a /proc with
hidepid=2. control=1 has a plain /proc.
mode=metrics: `check-config` must refuse `metrics.listen` on the SOCKS5 port. control=1 leaves the file unchanged.
Usage: owner_cases.py WEIR_BINARY [control=1] [mode=group]
"""

import signal

from harness import *

USER = dict(user=1000, group=1000, extra_groups=[])
MESSAGE_COUNT = 10


def main():
    messages = []
    network = Network({"printer": start_service(lambda connection: messages.append(connection.recv(100)))})
    network.stop_node("client-0")
    path, binary = network.client["config"], shutil.copy(WEIR, network.directory + "/weir")
    for shared_path in (network.directory, network.directory + "/nodes", binary):
        os.chmod(shared_path, 0o755)
    subprocess.run(["chown", "-R", "1000:1000", os.path.dirname(path)], check=True)
    if OPTIONS.get("mode", "group") == "group":
        os.chown(path, 1000, 1000 if IS_CONTROL else 0)
        result = subprocess.run(
            [binary, "--config", path, "forward", "add", "printer", "4450"], capture_output=True, text=True, **USER
        )
        return result.returncode == 0, f"forward add exits with {result.returncode}: {result.stderr.strip()}"
    if OPTIONS["mode"] == "metrics":
        if not IS_CONTROL:
            write_file(path, read_file(path).replace(network.nodes["client-0"]["metrics"], network.client["socks"]))
        status, client = network.run_command("check-config").returncode, network.start_node("client-0")
        has_exited = bool(wait_until(lambda: client.poll() is not None, 4))
        return bool(status) == has_exited, f"check-config exits with {status}; the client fails to start: {has_exited}"
    if not IS_CONTROL:
        # This is the /proc of the script's own PID and mount namespaces.
        subprocess.run(["mount", "-t", "proc", "-o", "hidepid=2", "proc", "/proc"], check=True)
    network.nodes["client-0"]["command"][0] = binary
    client = network.start_node("client-0", **USER)
    assert wait_until(lambda: network.run_command("status").returncode == 0, 15), "the client did not start"
    device = "/dev/tcp/" + network.client["forwards"]["printer"].replace(":", "/")
    client.send_signal(signal.SIGSTOP)
    subprocess.run(
        ["bash", "-ec", f"for index in $(seq {MESSAGE_COUNT}); do echo job > {device}; sleep 0.03; done"],
        check=True,
        **USER,
    )
    client.send_signal(signal.SIGCONT)
    wait_until(lambda: messages.count(b"job\n") == MESSAGE_COUNT, 8)
    return messages.count(b"job\n") == MESSAGE_COUNT, "%d of %d messages arrived" % (
        messages.count(b"job\n"),
        MESSAGE_COUNT,
    )


run_main(main)
