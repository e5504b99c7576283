#!/usr/bin/env python3
"""`weir connect` must print `confirmed_offset` after a cut, also if the running client was killed."""

import re

from harness import *


def main():
    network = Network({"echo": start_service(echo_bytes)})
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    process = subprocess.Popen(network.format_command("connect", "echo"), bufsize=0, **pipes)
    process.stdin.write(b"x")
    assert process.stdout.read(1) == b"x"
    network.send_signal("client-0", signal.SIGKILL)
    message = process.communicate(timeout=30)[1].decode().strip()
    return bool(re.search(r"confirmed_offset=\d", message)), message


run_main(main)
