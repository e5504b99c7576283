# data-69: a second name server's view of an alias's target replaces the known address

Status: fixed

Found by a model tester of the first fix for [data-68](data-68.md), which caused it.

**How it showed.** The first server returned an alias whose target failed. The second did not know the alias, and had another host under the target's name. 40 of 40 streams reached that host. cdf109b sends 13 of 20 there.

**Cause.** Later servers were asked for the target.

**Fix.** They are asked for the search name, and must return the same alias.

**Test.** `networks::targets::later_server_without_the_alias_does_not_replace_it`, which fails without the fix.

**Rerun.** All three cases of the finder's script hold, and so does data-68's.

**Cost.** That of data-68.
