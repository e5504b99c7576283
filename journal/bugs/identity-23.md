# identity-23: a status title is ignored if the leaver's value is unknown

Status: fixed

Found by a model tester.

**How it showed.** `Y` and an empty cell, `SANT` and `FALSKT`, `T` and `F`, or `20261231` under `Date left` kept the leaver.

**Cause.** Only a listed false word was suspect.

**Fix.** Under such a title, every value that is not known to be active is suspect, unless the column holds counts or free text. Of 120 variants of two lists, as spreadsheets and people write them, none was misread.

**Test.** `leaver_is_never_kept_whatever_the_other_columns_and_the_encoding` of `admin::staff_list`, in weir-controller.

**Cost.** An unknown title with unknown values is still ignored, but the command names it.
