# identity-24: `PUT staff` loses its tokens with its reply

Status: fixed

Found by a model tester.

**How it showed.** After a kill between the commit and the reply, the repetition returned no token.

**Cause.** The tokens counted as delivered at the commit.

**Fix.** They count as delivered once the reply is written, and until then a repetition returns them. An id derived from the body was rejected: a nightly job with an unchanged list would never apply again.

**Test.** `json_api::repeated_staff_list_returns_the_tokens_of_a_lost_reply_once`, in weir-controller.

**Cost.** One more entry for a list with joiners. A reply that is lost after it was written still needs `POST invitations`.
