# A spreadsheet's row of totals got a token

**Found by** a model tester of device lists, as a lead. The last row `Total,3` became the client `Total`, or `3`, and counted towards the default `fleet_size`.

**Cause.** Both are valid client ids.

**Fix.** A row with such a label is refused by name if its id is that label or a number that could count the rows. It is not skipped, because a device could have that id.

A first fix missed `Sum,1`, `1,Total` and `East Total,1`. A second missed `Grand Count,2`, and refused an IMEI beside the owner `Alice Sum`. A third missed the sum of numeric ids, `Total,2003`: any number is now refused beside `Sum` or a cell that ends in `Total`.

**Test.** Twelve cases of `invalid_list_of_devices_writes_no_profile` in `tests/operations/test_provisioning.py` wrote profiles without the fix.

**Cost.** A device named `total` needs `token issue` with its name. Only English labels are known.
