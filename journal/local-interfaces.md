# Local interfaces

**Decision.** A filter inspects a forward's first bytes as they pass, so that web pages are stopped and no stream is
delayed: headless Chromium reached the service in none of four attempts. `weir connect` exits only on the stream's final
report, and grows its pipes to 1 MiB after 16 MiB, which took it from 4.2 to 9.7 Gbit/s against a mock. Sockets are read
until `EAGAIN`, and once more after a failure, which ended the loss of up to 1.6% of responses that precede a reset.

## Stopping a web page without delaying anyone

A page can make a browser send HTTP to a forward, or to any service through the PAC file. A forward cannot wait for the
first bytes before it opens the stream, because SSH, SMTP and MySQL servers speak first.

| Option | Why not, or why |
|---|---|
| Wait a few milliseconds for a request, then attach | Delays every server-first stream, and a connection that the browser opens in advance passes unchecked |
| Copy late speakers through a library stream and inspect there | Leaves the engine's copy loop, and `confirmed_offset` would no longer mean the application's kernel |
| Refuse every foreign `Host` | Breaks `curl -H Host:` and other programs that name a virtual host |
| **A filter that the engine calls on each chunk until it has a verdict** | Chosen. It holds no byte back, and it is dropped after the first head, or the first byte that is not HTTP |

Only the last was built. The scanner keeps 512 bytes of each line and has no limit on the head, since a page could pad
its URL past any limit. Headless Chromium confirmed it: from a foreign page, an image and a POST to a forward, and a POST
and a WebSocket through the PAC file, reached the service in no case, and a rebound name did not load. A page served
through the forward made all four. A page at `http://web.weir` lost its image from `127.0.0.1`, which the browser marks
as cross-site without an origin.

## The exit status of `weir connect`

EOF on the socket does not show that the upload arrived: the service may have half-closed first. The command therefore
holds a second control connection, which delivers the stream's final report, and exits only on that.

The first version dropped the data socket when both copy threads had ended. Its linger time is zero, so that reset the
stream with 3 MB of a 16 MiB upload unsent. The half-close test found it.

## The throughput of `weir connect`

One blocking thread per direction, with 256 KiB buffers. Gbit/s for 4 GiB against a mock control API, with a Python
process at each end, on a virtual AMD EPYC with a load average of 40 on 32 cores. Three alternating runs:

| Pipe size | Download | Upload |
|---|---|---|
| 64 KiB, the default | 4.2, 4.1, 4.4 | 5.3, 5.8, 5.5 |
| 1 MiB after the first 16 MiB | 9.7, 8.9, 13.1 | 10.2, 11.6, 9.7 |

The threshold keeps interactive sessions from using up `fs.pipe-user-pages-soft`. `splice` was not tried.

Through `weir dev` at commit `d190d5e` the overlay was the limit, not the interface. Range of six runs of 2 GiB, one
stream, on an idle machine of the same type:

| Interface | Download | Upload |
|---|---|---|
| Forward | 3.8 to 4.4 | 3.6 to 4.6 |
| Plain request through the HTTP proxy | 3.7 to 4.6 | not run |
| `weir connect`, 64 KiB pipes | 3.8 to 4.9 | 3.3 to 4.1 |
| `weir connect`, 1 MiB pipes | 3.6 to 4.9 | 3.5 to 4.6 |

[endpoint-data-path.md](endpoint-data-path.md) compares all the interfaces.

## Bytes that a socket hides

| Loss | Cause | Fix |
|---|---|---|
| An urgent byte is deleted | No `SO_OOBINLINE` | Set before `listen` and `connect`. Setting it after `accept` is too late: a second urgent byte discards the first on arrival |
| Bytes after an urgent byte never arrive | A read stops at the mark, and tokio takes a short read for an empty socket | Read until `EAGAIN`. It costs one more `recv` per small read; `TCP_INQ` would avoid that on Linux only, and was not built |
| A response just before a reset, up to 1.6% of tries | The write saw the reset before epoll had reported the data, and "not ready" passed for "empty" | After a failure, read without asking the runtime |
| The same on a slow link: 19,020 of 163,840 bytes arrived at 128 kbit/s | The flush had 2 s in all, and a failed socket without credit was given up | It waits for the path, and ends after 2 s without progress by the far application |
| The same through the HTTP proxy | hyper drops unread input after a write error, and unflushed output after a body error. `copy_bidirectional` drops both | Both errors are held back until the data before them has passed |

The first rule for the flush waited while any byte was unacknowledged. Two ends that reset at once would have waited for
each other forever, because an aborting stream ignored data. It now takes data in and acknowledges it.

A request that is cut after it has left gets status 502 without `Weir-Reason`, and not a reset: a browser repeats a
request, POST included, when a reused connection is reset.

Windows cannot count its send queue, so bytes are confirmed 512 KiB late, and the last ones when `SIO_TCP_INFO` shows that
the FIN is acknowledged. Assuming them delivered at the FIN was wrong, because a later reset discards them. The rules for
Windows and macOS are unit tested as pure functions, and their system calls have not been run.

## Who is at the other end of a local socket

The client accepts its own user and root. Linux names the owner through one `sock_diag` lookup by hash; the libraries for
this list every socket of the machine, and are used only on Windows and macOS.

A program can write and close before its connection is accepted, and the kernel then shows root or nothing as the owner.

| For a closed socket | Consequence |
|---|---|
| Believe the kernel | Any user can send a request blind by closing quickly |
| Refuse | `echo job > /dev/tcp/...` by the technician loses its data, depending on a race |
| **Refuse only while another person has a process running** | Chosen. Nothing is lost on a laptop with one user. A blind write remains possible for a daemon, or for a user whose last process ends before the check |

## Which names a page may have

0.1.0 trusted every name without a dot or in `.weir`, but a hotel's DNS can answer for those too. A name is now trusted
only if the browser cannot have looked it up: `localhost`, or a service's name on a request that came through the proxy.
Origins are compared with their port, because the PAC file sends an unlisted port of a real name to the local network.

## Real names without a new directory format

The signed hash covers the postcard encoding of each service, and postcard has no optional fields. A new table or field
would have invalidated every stored directory. `hosts` is instead announced by bit 16 of the port's varint, so a service
without hosts keeps its bytes.

## HTTP through hyper

Replaced since: see [data-2](bugs/data-2.md).

| Need | Way |
|---|---|
| Relay 1xx | hyper's server cannot send one, so the handler writes it to the socket while hyper's buffer is empty |
| Invent no 100 | hyper always sends one when the body is first read. The socket wrapper drops those bytes |
| An abandoned request | A close looks like a half-close. Aborting at EOF would break `nc -N`, so the FIN is passed on after the request, and the service decides as it would without a proxy |

A proxy that only tracks message boundaries and copies bytes would need none of these. It was not built, because it
would be a second HTTP parser to keep free of request smuggling.

## The size of the binary

Bytes of `cargo build --release` on x86-64 Linux, each row adding to the one above:

| Setting | Client | Every role |
|---|---|---|
| 0.1.0 | | 135 MB |
| No line tables | 20.5 MB | 34.6 MB |
| No symbols | 16.3 MB | 27.6 MB |
| One codegen unit | 13.3 MB | Not measured |

`panic = "abort"` was not tried, because the simulator catches panics.
