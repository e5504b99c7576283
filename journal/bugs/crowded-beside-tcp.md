# crowded-beside-tcp: a few laptops beside one TCP flow starved in cycles

Status: partly fixed

**Found by** a model tester of [confirmed competition](../confirmed-competition.md), which caused it. Two to five laptops behind one router got
a quarter to a half of their earlier rate beside one CUBIC flow, and 2 to 4% of the link for up to 10 s in every 20.

**Cause.** When Weir held most of the queue, its drain emptied it. That started the law for crowded links, and erased the memory that TCP had
already outlasted that law.

**Fix.** Only a loss starts that law again, and the memory lasts its 60 s. In the simulator, three such cases have 54, 44 and 51% of the link, after 39, 31 and 31%. They had 64, 61 and 70%
while links competed with each other. The laptops still yield for up to 13 s, at most once a minute. Ending the law after 4.75 or 8.5 s
gained 0 to 6 points, and took twenty laptops behind a queue of 1.5 s from a keystroke p50 of 234 ms to 500 or 670.

**Test.** `shared_port::clients_that_tcp_has_outlasted_keep_competing_with_it`.

**Cost.** Clients in a long queue [compete with each other again](../confirmed-competition.md), up to 0.5 s more than a drain leaves.
