# control2-1: the upgrade drops the groups of an unused device token

Status: fixed

Found by a model tester of the fix.

**How it showed.** A technician had two device tokens with groups from the previous release. After the upgrade, using one left the technician in a withdrawn group.

**Cause.** The conversion of [control-5](control-5.md) kept only the newest token's groups, and took another token's use for a later command.

**Fix.** Each token keeps its groups unless a later command has replaced them. A use is dated by its token's command, and ends only the groups of earlier tokens.

**Test.** `entry::tests::groups_of_an_earlier_releases_tokens_are_converted_once`, in weir-controller.
