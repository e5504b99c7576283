# limits-6: downloads that start at a bandwidth limit delay others' keystrokes

Status: partly fixed

Found by a model tester of relay. 1,000 downloads delayed keystrokes by 6 s, with 1,769 interruptions.

**Cause.** The priority half of the limit went to whoever came first, and a round of turns took seconds. The downloaders' sessions took that
for a fault, and their hedges and moves used more of the limit. An account's debt could hold its interactive cells until the circuit timed
out.

**Fix.** Accounts with a transfer leave half of the priority burst to the others, and a quarter is only for those that have been typing. The
quantum shrinks, down to one cell, so that a round takes 0.2 s. Debt is at most 0.3 s of a share, and interactive cells get seven of eight
turns of an account while the limit is crowded. The relay then marks its runs as saturated or overloaded, as for a full CPU. That fixed the
keystrokes, but the simulator still showed 28 to 40 reports of interruptions for 200 downloads. So a suspect circuit's 10 s now count from
its session's last marked cell, for at most 30 s more. At 20 kbit/s for each download, 12 seeds then had no interruption and no keystroke
above 19 ms. At 8 kbit/s, keystrokes still took up to 25 s and a few streams were interrupted; that cause was not found. A later model
tester also saw `mbit_s=5` fail, before the last changes.

**What remains at 8 kbit/s.** A trace of one relay shows a congestion collapse. A share is four cells a second for both directions, and a session's own probes and
replies take over two. The relay sent about 450 interactive cells and 160 pongs a second, and its 200 downloads got 16 kB in 30 s. Circuits then miss their 10 s: 602 were lost, and 2,080
builds started, whose handshakes have priority too. A fix must scale those probes and that timeout with the share, which a client does not know. It was not attempted.

**Tests.** The simulator's `bandwidth_limit::keystrokes_do_not_wait_while_many_downloads_start`, which fails without the fix.
`bandwidth_limit::known_issues` shows what remains.

**Reruns.** `relay/bandwidth_limit_crowd.py`: longest keystroke 7 ms, and no interruption.

**Cost.** Small quanta have more overhead. A client that types beside its own transfer waits for turns in such a crowd. A saturated circuit
that delivers cells in one direction only is reported up to 30 s later.
