"""Adds topology edits, labelled services and a record of requests to harness.py (an unchanged copy of bugs/streams/harness.py)."""

import tomllib

from harness import *


def load_topology(network):
    return tomllib.load(open(network.description["topology"], "rb"))


async def run_admin(network, *arguments):
    result = await asyncio.to_thread(network.run_command, "controller-0", "admin", *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


async def apply_topology(network, topology):
    lines = [f"{key} = {json.dumps(topology[key])}" for key in ("groups", "regions")]
    for kind in ("policy", "relay", "service", "site"):
        for table in topology[kind]:
            lines += [f"[[{kind}]]"] + [f"{key} = {json.dumps(value)}" for key, value in table.items()]
    with open(network.description["topology"], "w") as file:
        file.write("\n".join(lines))
    return await run_admin(network, "apply", network.description["topology"], "--yes")


def append_config(network, name, text):
    with open(network.nodes[name]["config"], "a") as file:
        file.write("\n" + text + "\n")


async def connect_local(network, client, interface):
    address = next(it[interface] for it in network.description["clients"] if it["name"] == client)
    sock = socket.socket()
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    await asyncio.get_running_loop().sock_connect(sock, ("127.0.0.1", int(address.split(":")[1])))
    return sock


async def open_socks(network, client, host, data=b"", user=None):
    """Returns the socket and the SOCKS5 reply code."""
    sock = await connect_local(network, client, "socks")
    greeting = b"\5\1\2\1" + bytes([len(user)]) + user.encode() + b"\1x" if user else b"\5\1\0"
    try:
        await send_all(sock, greeting + b"\5\1\0\3" + bytes([len(host)]) + host.encode() + b"\0\x50" + data)
        return sock, (await receive_exactly(sock, 14 if user else 12))[-9]
    except OSError:
        sock.close()
        raise


async def echo_bytes(sock):
    while data := await receive_some(sock, 4096):
        await send_all(sock, data)


def start_listener(port, handle_connection):
    listener = socket.create_server(("127.0.0.1", port), backlog=4096)
    listener.setblocking(False)

    async def run_handler(sock):
        with sock, contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await handle_connection(sock)

    def accept_connection():
        with contextlib.suppress(OSError):
            sock = listener.accept()[0]
            sock.setblocking(False)
            start_task(run_handler(sock))

    asyncio.get_running_loop().add_reader(listener, accept_connection)
    return listener


def stop_listener(listener):
    asyncio.get_running_loop().remove_reader(listener)
    listener.close()


async def time_open(network, client, host, user=None):
    """Returns the SOCKS5 reply code, or "reset", and its delay."""
    started_at = now()
    try:
        sock, code = await open_socks(network, client, host, user=user)
        sock.close()
    except OSError:
        code = "reset"
    return code, round(now() - started_at, 1)
