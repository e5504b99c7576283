# Following a PAC file to the upstream proxy

**Problem.** A managed laptop names its proxy only in a PAC file, so Weir found no way out until the user had read the script and set
`HTTPS_PROXY`.

| Option | Why not, or why |
|---|---|
| The system's resolver: libproxy, WinHTTP, CFNetwork | No added size, but three bindings, of which only one can be tested here, and a server has none |
| Boa | Pure Rust, and 60 more crates |
| Take every `PROXY` string from the text | Wrong for a script that builds them, or that selects by site |
| **QuickJS, through rquickjs** | Chosen: four crates, one code path, and limits on time and memory. The price is a C engine that runs a script from the network with the user's rights |

**The selection is a step of the dial's race.** A dial that waited for the file would wait 5 s in each hotel, where the office's server
does not answer. Now the direct route starts after the race's usual 250 ms, and the load goes on in a task of its own.

**No thread waits for DNS.** A network that needs a proxy may drop queries for outside names, and a blocking `dnsResolve` would then outlast the
dial. The script gets `null` for an unknown name, its result is discarded, and it runs again after the lookup.

**A process for each run.** QuickJS polls its interrupt handler only between instructions. `Array.prototype.reverse.call({ length: 2 ** 52 })`
therefore never returned, and held the lock that every dial waits for.

| Option | Why not, or why |
|---|---|
| Remove or wrap the slow functions | The list is open: arrays, strings, `BigInt`, and any loop of calls that each take milliseconds |
| Abandon the thread after 2 s | Any network that answers for `wpad` could keep a core busy until the client restarts. The library does this, for at most two threads, because it has no executable to start |
| **`weir run-pac`, which exits after 2 s** | Chosen. It also ends if the client is killed, and a crash of the engine fails one dial |

Dials that queued behind a timeout share it. Each used to wait for 2 s of its own.

**Passwords.** Any network can answer for `wpad`, so a proxy that a file names gets a password only if it is the configured one.

## Not reached

- The client's release binary has 19.5 MB, against a target of 15. The size without QuickJS was not measured. Fat LTO and `opt-level = "s"` for
  the crates outside the data path are untried.
- KDE's, macOS's and Windows' settings have not been read from a real desktop. Windows' automatic detection and DHCP's option 252 are not followed.
- The client's own PAC file does not include the upstream one.
- One password for several proxies of a file.
