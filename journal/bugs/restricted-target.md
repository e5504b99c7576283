# restricted-target: an upgrade cuts off a target without a warning

Status: fixed for the targets that a controller can judge

Found by a model tester.

**How it showed.** After [exclusion-bypass](exclusion-bypass.md), an upgraded connector refuses a `target` whose address a service for fewer users lists. Nothing said so beforehand.

**Fix.** The controllers are upgraded first, and `status` then names each such service that a current technician may use without the other one. It judges an address, and a name that the other service lists beside an address. Comparing groups alone would have marked networks for good whose narrow group is a subset in fact.

**Left.** Only the site can resolve any other name, and only the connector knows the targets of its file. CHANGELOG.md has the step.

**Test.** `status::status_names_a_service_whose_target_another_service_denies_to_its_users`.
