# Local interfaces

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
