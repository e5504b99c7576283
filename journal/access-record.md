# One access record

**Problem.** An auditor had to merge 18 connectors' logs. The record must take 2,000 opens a second, answer for one user among 10 million rows within 1 s, never delay a stream, and never hide a loss.

Only the chosen design was built and measured. docs/access-record.md has its figures.

| Decision | Alternative | Reason |
|---|---|---|
| One row for each stream, which its end updates | A row for each event, joined by the query | Half the rows, and any order of arrival gives the same result, also across an upgrade |
| The key is the connector's session token and the stream's index | The `stream_id` of the logs | The client chooses that, and could overwrite its own earlier rows |
| Sequence numbers for each process, which a dropped entry keeps | A counter of drops | The same comparison finds a full spool, a damaged file and a restored database |
| A batch at least every 20 s, and a final one | Only when there are entries | Silence and a crash would otherwise look like no access |
| Files that never change | An appended log | Two processes share the directory during an upgrade, and need no lock or recovery of a torn tail |
| A full spool drops the newest entries | The oldest | A whole process's files could vanish before the controller knew of it |
| A second SQLite file | The controller's database | A batch holds the write lock for 0.3 s of each second, and `backup` reads the whole file into memory |

Filling 10 million rows took 933 s on SQLite and 403 s on PostgreSQL, on a busy machine.

**Missed.** An export of the busiest user, with 3% of all rows, took 4.3 to 6.6 s on SQLite. It takes 2.3 to 2.9 s now that the database returns one text instead of 293,000 rows, and the CSV writer copies no cell (six runs each, alternating). The second change alone cut the command's own user time from about 0.8 to 0.45 s. SQLite needs 0.4 to 0.8 s just to visit those rows, each on another page, with or without `mmap_size`. So 1 s needs a table clustered by user, or a covering index of about the table's size, and a reply that streams. Neither was built, and PostgreSQL was not timed again.

**Wrong guess.** Forcing a query by user and service onto the user's index suits SQLite, which has no statistics. On PostgreSQL it took 2 s for the busiest user and a rare service, and the planner's own choice takes 0.03 s.

**Found on the way.** A successor that failed before it took over would have looked like a crashed connector, so it writes nothing until then.

**Damage.** A flipped bit in a name or a count still decoded, and gave a wrong row. Each file now ends with a CRC-32 from `crc32fast`, so it gives a gap.

**One user's flood.** While no controller worked, one client's refused opens could fill the spool, and everyone's later rows were lost.

| Option | Why not, or why |
|---|---|
| Limit or merge refusals | Accepted opens fill it as well, and a merged row needs a count in the schema |
| A fixed quota for each user | It drops a busy user's rows from a spool that has room |
| **A user may fill as much as is still free** | Chosen. One user gets half of the spool, and N get N/(N+1). Nothing is counted below a sixteenth of the limit |

The dropped entries get their sequence numbers once in 20 s, and `complete_until` waits at the first of them. Numbering them at each flush would give four files and four gap rows a second.

## Coverage

A query could say that nobody had reached a service, because gaps came only from processes that the controller knew ([site-4](bugs/site-4.md)). A gap is now any time between a connector's enrollment and its removal that no batch covers. That needs one more fact: that nothing ran between two processes.

| Option | Result |
|---|---|
| Every time between two processes is a gap | Each restart marks every export |
| A batch names the previous process | A process on a full disk cannot record itself, so the next names the wrong one |
| **A clean stop saves its time, and a start empties that file** | Chosen. Emptying works on a full disk. A process that can write nothing still announces itself from memory |

The time travels in the URL's query and in the spool file's name, so that version 0.3.0 accepts the request and reads the file.

## Periods

A period has the streams that were open in it ([console-3](bugs/console-3.md)). An index on every end would cost a fourth index entry for each row, and reading all earlier starts would scan the table. A partial index holds only open streams and those of 10 s or more. The shorter ones are found among the starts of the 10 s before the period.

With 5.45 million rows in SQLite, one in 20 of them long, the scan of that index took 0.03 s for a period near the record's start, which is its worst case. That is the statement alone, on a busy machine. PostgreSQL was not measured.

A later run had 10 million rows in SQLite, which SQL had filled with the distribution of `measure_access`, and a release build on three vCPUs at a load average of 90. Each figure is the whole command, three times.

| Query | Rows | Seconds |
|---|---|---|
| A typical user, first after the controller's start | 147 | 1.52, 0.05, 0.05 |
| A busy user | 20,299 | 0.20 to 0.34 |
| The busiest user and a rare service | 93 | 0.59 to 0.66 |
| A user's half hour, a service's minute, and the record's first minute | Up to 100 | 0.05 to 0.11 |
| The busiest user's export | 292,686 | 1.91 to 2.02 |

The first figure's cause was not traced. SQLite built the index of ends in 1.8 s, which the first query after an upgrade from 0.3.0 waits for.
