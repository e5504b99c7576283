# staff-list-signs: `sync` misses a status, a header or a heading

Status: fixed

Found by a model tester of the staff list's schema.

**How it showed.** Each of these changed the network without a refusal:

| File | Result |
|---|---|
| `Active (Y/N)` is `N`, `AD enabled` is `False`, `Date left` or `suspended_at` has a date, `Status` is `Active [suspended]`, or `State` is `Locked` beside `Active` | The person kept access, or got a token |
| `login,role` above `ada,Technician` and `bo,Lead`, with `--group` | Ada's row was the header. Everyone was revoked, and `lead` was invited |
| A row `Leavers` between email addresses | It and the people below it were invited |
| A repeated header in other letter case, with `--name-column upn` | `upn` was invited |

**Cause.** A status needed a whole known title or value. A job title alone marked the header. Only the last rows could be a footer, and only an exact copy was a repeated header.

**Fix.** The first three are refused with their line and remedy, and the fourth is skipped. A status word within a title counts only in a file without a known status column, since directory exports have `DirSyncEnabled` beside theirs. [identity-6](identity-6.md) replaced that exception.

**Limits.** A status in another language or in free text (`LEFT 1 Dec` under `Notes`, `Suspended (HR)` under `Account`), `Sign-in allowed`, and a `Locked` flag, which Okta and Active Directory set for minutes, are still ignored until `--active-if` names them. So is a heading among plain user names.

**Test.** `unknown_status_needs_an_option`, `job_title_below_an_unknown_header_is_no_header`, `heading_between_email_addresses_is_refused` and `repeated_header_is_not_invited` of weir-controller's `admin::staff_list`, which fail without the fix.

**Cost.** A file with `MFA enabled` and no status column needs `--ignore-column`.
