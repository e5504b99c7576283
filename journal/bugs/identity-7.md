# identity-7: a staff list in Windows-1252 is neither refused nor understood

Status: fixed

Found by a model tester.

**How it showed.** A French status column was ignored, and `--active-if` with an accent revoked an employee on leave, also in decomposed UTF-8.

**Cause.** Invalid bytes were replaced, and then matched no word.

**Fix.** Text is composed. A used cell that did not decode is refused with that cause. Other such text is compared by its ASCII letters, so `Désactivé` is still suspect and `Prénom` still needs no option. Refusing every such file would have broken lists that work.

**Test.** `accented_status_is_matched_or_refused_with_its_encoding` and `leaver_is_never_kept_whatever_the_other_columns_and_the_encoding` of `admin::staff_list`, in weir-controller.
