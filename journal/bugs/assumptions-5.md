# assumptions-5: NTLM rejects the right password of an account with `ß`

Status: fixed

Found by a model tester.

**How it showed.** `ntlm_auth` rejected `CORP\strauß`.

**Cause.** The key is made from the user's name in upper case. Rust turns `ß` into `SS`, and Windows keeps it.

**Fix.** A character whose upper case has several characters stays.

**Test.** `user_name_is_converted_one_character_at_a_time` in weir-transport.
