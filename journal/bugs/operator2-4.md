# operator2-4: three small wrong answers of queries

Status: fixed

Found by a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| `since=0` gave only the open streams | `humantime` reads it as an age | An age needs a unit |
| An admin whose key was retired was `enrolled` | The state came from the expiry alone | It is `expired` |
| A credential of an hour was listed with 30 days | The contact was saved before the wait for a relay shortened it | The batch shortens it if no relay polls, and a later shortening saves the contact again |

**Tests.** `access::tests::a_time_is_an_age_a_date_or_a_timestamp` and `status::list_shows_a_provisional_expiry_and_an_admin_of_a_retired_key`.
